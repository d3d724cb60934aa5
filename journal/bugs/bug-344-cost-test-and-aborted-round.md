# Bug 344: one aborted round failed the test of a client's costs

**Found by** a run of CI on a crowded machine, in which a round aborted.

**How it showed.** `observer.TestCostOfStayingOnline` said that a message was too slow, or that the desk had "changed connections, or was read late".

**Cause.** The test was wrong in three ways.

- A message needs exactly the four rounds that it allowed, and an abort can cost two more.
- A desk closes its connection for boards after two idle periods, and an aborted round has no board. We found this by reading the code, and did not reproduce it.
- It read the kernel's counts only twice, and each reading had to be punctual to a second.

**Fix.** The limit is still four rounds, and two more if the ledger says that a round has aborted. A second abort fails the test. The counts are read in every round, and at least half of the rounds must be measurable.
Only the desk may change its connections, and only if a round has aborted.

**Tests.** With the period cut to 5 s, we paused position 2's workers over one deadline. The old test failed, since the message took six rounds. The new one passed. Each ran once, before the limit of one abort was added.

**What failed.** Counting only the committed rounds was not enough, because five of those six committed.

**Cost.** This test no longer fails because one round aborts. The tests of `bench` demand that rounds commit.
