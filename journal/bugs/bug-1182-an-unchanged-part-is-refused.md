# Bug 1182: An operator could not sign an edition that left its part unchanged

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** In a network that the third release had set up with eight workers a position, a draft that only raised the noise was refused: "your part is not as you wrote it (shards.p2: 7 -> 8)".

**Cause.** A draft copies each part from the last edition, and the default number of shards had changed since.

**Fix.** If the inventory names no number, a part with the last edition's workers and shards is the operator's own.

**Test.** `operator.TestAnEditionKeepsItsShardsIfTheInventoryNamesNone`.

**Cost.** None. `doctor` still warns of too few spares.
