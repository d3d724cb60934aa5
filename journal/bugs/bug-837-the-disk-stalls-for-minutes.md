# Bug 837: Tests with short rounds failed while the disk stalled for minutes

**Open in part.** CI no longer loads the disk as it did, and now records it. The cause of the stalls is still unknown.

**Found by** a whole run of CI on 358ee502, with other work on the machine. An independent tester, a model, traced it. It had [happened once before](../chance-failures-on-real-processes.md#four-minutes-of-a-slow-disk-and-a-wrong-guess). A run of the audit's standard plan on that commit also failed while other work stalled the disk, and its record was not kept.

**How it showed.** Rounds aborted for over three minutes, and the three positions' leaders stalled together, so the whole device stood still. `messenger.TestADeskHearsSourcesThatHoldNoLine` waited for a post that had given up after 16 failed boxes, as it should. `adversary.TestOneRoundUnderEveryAttack/honest1` missed its deadline. No result was wrong.

**Cause.** Up to 16 tests on fake clocks were using real stores then, and five of them write 1.8 GB with 18,500 syncs. But the tester could not show that CI alone stalls the disk. Throttling by the host would fit too.

**Fix.**

- Those tests have an ext4 file system of their own, on a loop device in memory. Their syncs stay real, which they were not in [an earlier precaution](../weakened-tests-decided.md). The cluster lane stays on the real disk.
- `.ci/run` records the disk's counters every five seconds. A failed job's line gives the slowest writes of its time, with the demand beside them.
- The messenger's test fails at once, and says why, if a post gives up.

**Test.** None forces a stall, since the failing tests were right to fail. The audit's plan `hung` checks the servers on disks that stall.

**Cost.** A run uses up to 24 GB of memory for that file system. Without root or that memory, all jobs share the disk as before.
