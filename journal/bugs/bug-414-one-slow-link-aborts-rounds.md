# Bug 414: One worker with a slow link can abort every round

**Found by** An independent check of a record against the promises, at commit 56c41323.

**How it showed.** With one worker's link at 3 Mbit/s and a period of 10 s, round after round aborted, in three runs. With that worker killed instead, every round committed. At periods of 15 and 30 s nothing aborted, but rounds took 6 to 10 s instead of about one. That breaks P14.

**Cause.** The worker still answers, so it is never ejected, and each stage of the round waits for it in turn.

**Fix.** The workers time their links and cores before each round, and one that is this slow gets no piece, intake log or reply table; see [slow-machines](../slow-machines.md).
The one or two rounds that were planned before it turned slow still wait for it, and its machine's gateway keeps its clients ([bug 475](bug-475-a-slow-gateway-keeps-its-clients.md)).

**Tests.** `sim.TestAWorkerOnASlowLinkGetsNoWorkUntilItIsRepaired`, `sim.TestSlowMachinesGiveWayToSpares` and `replica.TestWhichSlowWorkersGetNoWork`.

**Cost.** In each round, a worker fetches up to 16 MB inside its position, and does the X25519 work of up to 32,768 onions.
