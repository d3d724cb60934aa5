# Bug 19: one writer's failed sync dropped another writer's confirmed record

**Found by** the independent review of commit 4cd39cd that went through the defects which the project had recorded.

**How it showed.** On a model of Linux's `fsync`, `Put` returned nil, and after a restart the record had its old value, with no damage reported.

**Cause.** All writers share one descriptor for each mirror. When writing back fails, Linux drops every writer's dirty pages, and reports the error to only one call.

**Fix.** Each mirror counts its failed syncs. A write succeeds only if that count has not changed between its first page and the end of every sync that overlapped its own. The messenger already repeats a failed write.

**Tests.** `store.TestAPutThatSucceedsSurvivesAnotherWritersFailedSync` and `store.TestAWriteFailsWithAnOverlappingSyncThatReturnsLater`.

**A review found** two older ways in which repeated failures made the next opening report lost pages, although no record was lost. The user was then told of damage beyond repair.
If the write of the store's new size failed but reached the disk, further attempts to grow could tear the same free page in both mirrors. And after a failed `Delete`, a new value could begin in the second mirror, where a part of it looked like the remains of a whole one.
Growth now keeps the pages that it has synced, and a `Put` first finishes the erasure (`store.TestFailedSyncsAreNotTakenForDamage`).

**Cost.** In each mirror, a write also waits for the syncs that were running when its own ended. On one virtual disk, `BenchmarkPut` was unchanged for one line, and rose from about 80 ms to 106 ms for 500 lines at once.
