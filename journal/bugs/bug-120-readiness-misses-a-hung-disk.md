# Bug 120: a node whose disk hung was ready, and a drained one stayed unready

**Found by** the tester who tried to break the fixes of bugs [108](bug-108-ready-without-disk-or-workers.md) and [109](bug-109-status-misses-a-gateways-trouble.md), on real processes.

**How it showed.** A worker and a gateway whose file systems were frozen stayed ready, so restarting the next worker cost a round. And a worker that was drained while its disk was bad stayed unready after the disk was mended.

**Cause.** A disk counted as bad only once a write had returned an error. Only the replicas' calls renewed that verdict, and they do not call a drained worker.

**Fix.** A test write at a worker, or a board's write at a gateway, that has waited for a period and for at least 10 s counts too (`durable.Stall`). A worker whose last test write failed repeats it after each round.

**Tests.** `sim.TestAWorkersReadinessFollowsItsDisk` and `gateway.TestAGatewayWhoseDiskHangsIsNotReady`.

**Cost.** One write of 4 KiB in each round at a worker whose disk has failed.

**A nearly full disk.** A worker with room for the test write and not for a table was often ready too. A worker of position 1 is now ready only while its disk has room for its part of a full round in which every client knocks, and 1 MiB more.
Using the whole reserve, as `status` does for its warning, would have held up restarts at workers that have room for hours. The test is `node.TestAWorkerWithoutRoomForARoundIsNotReady`.
The cost is that a worker in a network far under its capacity can be unready although its rounds still fit.

**The fix held only on a network's first day,** as a tester of the operator's procedures showed on real processes. From the second day on, a gateway begins each round by deleting a board, and it hung there, where nothing watched it.
Its deletions and its checks of stored boards now count as writes do (`gateway.TestAGatewayWhoseDiskHangsInADeletionIsNotReady`). A gateway whose first reading of its folder takes over a period and 10 s is therefore unready meanwhile.

**A drained worker whose disk hung was ready,** as the same tester saw, because nobody asked it for a test write. It now makes one after each round, and `sim.TestAWorkersReadinessFollowsItsDisk` checks that too.
