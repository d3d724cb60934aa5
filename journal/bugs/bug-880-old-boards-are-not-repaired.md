# Bug 880: gateways that lose their disks in turn lose the boards that the workers no longer have

**Fixed.**

**Found by** an independent tester, a model, on real processes.

**How it showed.** The `retention` was 20 s. Each of two gateways came back with an empty disk, the second only after the first was ready, and `status` said *well*. A desk that had been off then got one of four tips in one run, and none in another. Their source had been told that they were kept for a day. With one empty disk the desk got them all.
With the default `retention`, the same loses the boards that are over a day old. So does moving to new gateways within a week.

**Cause.** A gateway copies boards only from the workers. Since [bug 870](bug-870-a-weekend-loses-tips.md) it keeps them for longer than those do, and nothing repairs that part.

**Fix.** A gateway that should keep a board, and cannot get it from the workers, reads it from the board's other keepers as any reader does (`mirror/peers.go`). It stores only pages that match the signed summary, and resumes at the first one that it lacks.
It does so in [the lull](../third-copies-and-witnesses.md#when) of each period, or [after a late round](bug-1241-late-rounds-keep-a-gateway-unready.md), and is not ready until it has asked for them all, or three lulls in a row have brought nothing. A keeper that was down is asked again in the next period, and one that had no copy after 120. A gateway whose disk has been short of room in the last day fetches no board that it may remove.

**Tests.** `gateway.TestGatewaysThatLoseFilesInTurnKeepTheWeeksBoards` replaces the expected failure. `TestAGatewayRecoversOnlyTrueBoardsAndTriesAgain` and `TestABoardThatWasRemovedForRoomIsNotRecovered` check the limits.
The first of those found a fault in a draft, which took a lull that ended before any answer for proof that nobody had the boards.

**Cost.** Nothing while no board is missing. A gateway with an empty disk is ready later: at the default `board_mbit`, a lull of 3 s carries at most 640 calm boards. That figure is computed, and a whole week has not been run.
A gateway must be able to reach the others' public TCP ports. When gateways are replaced, the old ones must stay listed until the new ones are ready in the edition in which they serve.

**Verdict.** An independent tester, a model, emptied three gateways in turn on real processes, each when the last was ready, and then read every knock. It found [bug 1241](bug-1241-late-rounds-keep-a-gateway-unready.md). A gateway now also stays unready until it has all that the workers can give, which after an empty disk may exceed the five minutes that `deploy/position` waits. A week of boards was not tried.
