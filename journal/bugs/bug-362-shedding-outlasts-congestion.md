# Bug 362: shedding never ended in a network whose rounds are slow

**Found by** an independent test of the operators' tools. A fix for [bug 311](bug-311-narrow-links-collapse-position-1.md) caused it, so no release has it.

**How it showed.** Rounds took 0.5 to 0.8 periods whatever their load. One aborted during four rounds of congestion. About 20 rounds later, 59 of 64 lines still missed every round.

**Cause.** The replicas raised the share only after a round that was quicker than they aim for. After congestion they aim for 0.45 periods, which no round of this network reached.

**Fix.** Once the gateways report no congestion, such a share grows by at least 5% a round. Each slow round in a row adds 10 points to that, since the links are then unlikely to be the cause. It does not apply while there are enough uploads to make the workers late.

**What was rejected.** Letting everybody in when the reports end. They also end when shedding works, so narrow links would abort rounds again and again.

**Tests.** `replica.TestSheddingEndsAfterCongestionEvenIfRoundsStaySlow` fails without the fix.

**Cost.** The share needs seven rounds to return from an eighth, and up to about 40 if rounds stay just under 0.45 periods. On links that stay narrow it now climbs until congestion is reported. We checked that only on the model of `TestACongestedPositionShedsUntilRoundsCommit`.
