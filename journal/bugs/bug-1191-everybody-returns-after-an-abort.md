# Bug 1191: After an abort on hidden links, everybody was let back in

**Open in part.** In 3 of 200 simulated runs the share is cut twice, to 15 to 22% where the test demands 23%. So `sim.TestHiddenLinksCarryWhatFitsInAnOverload` can fail by chance, and we have not changed its limits.

**Found by** a model, which repeated that test. One run of 34 failed.

**How it showed.** After an abort, the next round took 15% of the clients and committed in 12 s. The round after that took 99%, and rounds then aborted again.

**Cause.** The jam, and no cut, had kept those clients out. That round was in time, so [the rule for overdue rounds](../late-rounds.md) never acted. The older rule, by which an abort during congestion cuts the share, had been deleted as needless.

**Fix.** That rule is back. The share rebounded in 13 of 104 runs without it, and in none of 200 with it.

**A wrong guess.** We first blamed the enforcement, which honoured the old share again as soon as one round was in time. That fault is real, and the present share is now enforced if either of the last two rounds was overdue (`gateway.TestACutForAnOverdueRoundOutlastsTheNextRound`, which we saw fail). But it did nothing for the rebound.

**Cost.** For one more round, a client that has kept to an earlier share can be refused as *busy*. No test forces the rebound.
