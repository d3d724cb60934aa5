# Bug 191: replies expired on a restarted worker whose reads failed slowly

**Found by** a tester of the core, on real processes, at commit c1bd9566. It was seen once, and the control run without a restart was not made.

**How it showed.** One of a table's workers came back with an empty disk. The other restarted, and for 35 periods each read of its old files failed after 250 ms.
The round got no pause, 26 accepted onions were told only *expired*, and the worker deleted the intact table once its disk worked again.

**Cause.** This was found by reading, and fits the logs. A worker refuses `/servable` after a failed read of a table ([bug 82](bug-82-replies-lost-while-both-workers-are-down.md)), but only the repair loop's reads counted.
A restarted worker reads every page file before that loop begins. Meanwhile it answered with an empty list, so the replicas took the table to be lost for good.

**Fix.** A failed read of a table for a gateway (`/lookup`) or for another worker (`/kept`) now counts too (`entry/recheck.go`: `reads.note`). An absent or damaged table does not count, and neither does a malformed lookup.

**Tests.** `entry.TestAWorkerIsSilentOnceACallerHasFailedToReadATable` fails without the fix. It calls the handlers of a worker whose repair loop has not begun.

**Not run.** The tester's run on real processes was not repeated with the fix, and no simulator test stages the restart.

**What remains.** By reading, such a worker still answers with an empty list if no caller has tried to read a table in the last two periods, until its repair loop checks one.
In the case above, the worker with the empty disk asks for the table in each repair pass. `entry.TestBugAWorkerThatHasCheckedNoTableDoesNotListNone` shows the empty list when nobody asks, and not the loss.
Refusing `/servable` until the repair loop has begun may close this. It would change every restart, and we have not tried it.

**Cost.** No format changes. One failed read for a caller makes the worker count as silent for two periods. That pauses a round only if the table's other worker cannot serve it either.
