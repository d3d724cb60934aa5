# Bug 835: A small network took seven rounds to let everybody back after an overload

**Fixed,** and never released.

**Found by** the independent audit, in [run 170](../audit-runs.md#with-arrivals-and-browsers).

**How it showed.** The gateways had been starved of processor time. When that ended, the share was 101 of 255, and rose by only 32 in each round. Lines were left out for seven rounds, where the audit allows four.

**Cause.** A gateway with under 1,000 places for each second of the period never counts as short of cores, since shedding so few clients would not help. But only that verdict kept a gateway from blaming the intake logs for its own delays. So a starved small gateway found a jam, and [a jam is remembered](../after-a-jam.md) for 20 rounds, in which the share rises in steps of an eighth. That takes 1,000 uploads at one gateway, which may be why other runs passed.

**Fix.** Unless its link is visibly full, a small gateway keeps such a cut only while the intakes fail.

**Test.** `overload.TestAStarvedSmallGatewayLetsEverybodyBackAtOnce`. Without the fix it gives the run's figures: a share of 0.40, which rises by an eighth. We no longer have the run's logs, so that match is the evidence for the cause.

**Cost.** A small network behind a narrow tunnel can jam again sooner, as it could in the last release.
