# Bug 191: replies expired on a restarted worker whose reads failed slowly

**Found by** a tester of the core, on real processes, at commit c1bd9566. It was seen once, and the control run without a restart was not made.

**How it showed.** One of a table's workers came back with an empty disk. The other restarted, and for 35 periods each read of its old files failed after 250 ms.
The round got no pause, 26 accepted onions were told only *expired*, and the worker deleted the intact table once its disk worked again.

**Cause.** This was found by reading, and fits the logs. A worker refuses `/servable` after a failed read of a table ([bug 82](bug-82-replies-lost-while-both-workers-are-down.md)), but only the repair loop's reads counted.
A restarted worker reads every page file before that loop begins. Meanwhile it answered with an empty list, so the replicas took the table to be lost for good.

**Fix.** A failed read of a table for a gateway (`/lookup`) or for another worker (`/kept`) now counts too (`entry/recheck.go`: `reads.note`). An absent or damaged table does not count, and neither does a malformed lookup.

**Tests.** `entry.TestAWorkerIsSilentOnceACallerHasFailedToReadATable` fails without the fix. It calls the handlers of a worker whose repair loop has not begun.

**Not run.** The tester's run on real processes was not repeated with the fix, and no simulator test stages the restart.

**The rest of the fix.** Such a worker still answered with an empty list if no caller had tried to read a table. Commit 5abc838b [removed the cause](../retention.md): `/servable` and the pauses are gone, with the test above,
and a table stays for as long as its commit record, whatever its workers can read. `sim.TestAReplyOutlastsFailingReads` and `TestAReplyOutlastsHungReads` cover that.

**Cost.** None remains.
