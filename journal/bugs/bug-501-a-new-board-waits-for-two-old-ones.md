# Bug 501: A new board could wait for two old boards that stall

**Fixed.** It delayed tips, and lost none.

**Found by** a whole run of CI, in which `messenger.TestBoardsThatStallDoNotDelayNewOnes` failed. It then failed 2 of 400 stories.

**How it showed.** While a gateway stalled old boards, a knock took up to eight rounds to reach the desk. One such board takes four rounds to fail.

**Cause.** After a failure, the reader searches for as long again. It reads the new boards, and then guesses at an old one. When that guess failed too, the time for searching was over, so the oldest untried board came next, before the boards that had ended meanwhile.
The test knocks when every old board should have been tried. The reader's random pauses sometimes left one untried, at just that point of its cycle.

**Fix.** The boards that ended during a failure come first (`desk/backlog.go`). If one of those fails too, the reader goes back to its usual order, so that new boards that all fail cannot keep it from old ones.

**Tests.** `messenger.TestANewBoardWaitsForOnlyOneThatStalls` knocks in each of 16 rounds. It failed four runs of five without the fix. With the fix, both tests passed 120 runs, and the first is unchanged.
