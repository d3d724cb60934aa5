# Bug 126: losing a line's record refilled the budget of rounds

**Found by** reading the code.

**How it showed.** If damage destroyed the record of a store's only line, `roundsUsed` began again at zero, so the user was told of more privacy than was left.

**Cause.** Only the lines' records held that count. The fix of [bug 46](bug-46-tip-budget.md) recounted the knocks alone.

**Fix.** The `clock` record, which is written once a round anyway, holds a second copy. A line whose record is lost takes the highest count that is left, plus the two rounds by which that can be behind.

**Test.** `messenger.TestRoundsStayCountedThoughTheLinesRecordWasLost`.

**Cost.** No further write. Each loss can count two rounds too many.

**A remainder, fixed later.** If the `clock` record and every line's record were lost from both files, the count still began again. It now becomes the number of the open round, because a line sends at most one onion in each
(`messenger.TestRoundsStayCountedThoughEveryCopyOfTheCountWasLost`). That can be far too high: by 1,050,000 of the 25.7 million rounds for each year that the network has run.
The store's own age would give a lower figure, but recording it would tell a thief when its user began.
