# Bug 385: A failed sync left a hole in a replica's log, and a commit was later called aborted

**Found by** An independent test of the core, on thin volumes that were full for a moment. Commit 0695a79b has the bug too.

**How it showed.** Two replicas each had a failed sync, exited, and rejoined. After a later power cut, 16 clients that had their replies were told *aborted*, with a signature. If all three had such a failure, the ledger stalled until it was replaced.

**Cause.** Linux keeps pages that it could not write in its cache, and calls them clean. The next process read its log from there, and appended to it. The power cut then left zeros in the middle, which ended the log early.

**Fix.** Before a replica offers its disk to the others, it writes its log and its database again in place, and syncs them. A messenger's store has a second mirror, and checks both on the disk while it runs. Intake logs take nothing after a failure or a restart, and other files are replaced whole.

**Tests.** `ledger.TestAStartWritesTheLogAgainBeforeItCounts` shows the writes. A real failed sync needs a loop device, so it was tried only outside CI: four runs left no hole, and lost nothing.

**Cost.** A replica writes a few more megabytes at each start.

**A failed attempt.** Dropping the log from the cache was safe, but ext4 then gave read errors for the blocks whose write had failed, until it was mounted again. So the replica could not start. Doing that to a store's mirrors was undone too, after an independent test showed that a failed repair then locked the store.
