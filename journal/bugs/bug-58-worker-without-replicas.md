# Bug 58: with three workers, one that lost its replicas aborted the round

**Found by** the independent review of lasting faults and procedures at commit 4cd39cd.

**How it showed.** One of position 1's three workers lost its links to the replicas while intake was open, and kept those to the other workers. The round aborted.

**Cause.** The other two waited until the cutoff for its reply table, because it answered their pings. They would have hedged on a call that was marked as late, but the replicas had already asked them both.

**Fix.** The self-test of [bug 57](bug-57-half-working-workers.md). The worker finds that the others reach a working ledger and that it does not, and says that it is impaired. The others then suspect it.

**Test.** `sim.TestARoundCommitsWhenOneWorkerLosesItsReplicas`.

**Cost.** None beyond that of bug 57.

**Rejected.** Repeating the running calls with the mark also passes this test, but does nothing for bug 57.
