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
