# Bug 90: a desk lost a tip because its retry waited behind evicted boards

**Found by** the tester who tried to break the last fix of [bug 10](bug-10-board-called-expired.md), on the real programs.

**How it showed.** After a flood of knocks, a desk had about 330 unread boards that were evicted. One of three gateways was dead, so their expiry could not be confirmed. The desk's link then dropped for eight rounds, in which a source knocked.
The desk did not try those boards again until they were evicted too. The source saw *posted*.

**Cause.** A failed board took turns only with the evicted boards that had not been tried yet. Once all had been, it went to the end of the queue, behind every one of them.

**Fix.** Failed boards that are newer than the last evicted one always get every second turn.

**Test.** `messenger.TestAFailedBoardIsRetriedBeforeItIsEvicted`.

**Cost.** While a new board keeps failing, the evicted ones are tried half as often.
