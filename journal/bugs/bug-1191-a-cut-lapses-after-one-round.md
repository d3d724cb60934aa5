# Bug 1191: The cut for an overdue round lapsed after one round

**Fixed.** No release had it.

**Found by** a model, which repeated `sim.TestHiddenLinksCarryWhatFitsInAnOverload`. One run of 34 failed, and another came close.

**How it showed.** After an abort, the next round took 15% of the clients and committed in 12 s. The round after that took 99%, and the one after it aborted again.

**Cause.** A gateway normally honours the highest share of the last two periods. [The new rule](../late-rounds.md) suspended that only while the last round was overdue. If the cut worked so well that the next round was in time, the old share counted again.

**Fix.** The present share is enforced if either of the last two rounds was overdue.

**Test.** `gateway.TestACutForAnOverdueRoundOutlastsTheNextRound`, which we saw fail.

**Cost.** For one more round, a client that has kept to an earlier share can be refused as *busy*.
