# Bug 313: uploads are refused as *full* without a flood

**Open in part.** The last gateways still refuse uploads in the first round or two after most have failed.

**Found by** [the audit](../audit-runs.md#the-whole-check-at-13d2d771), a [reading of the gateway](../batched-gateway.md), and an independent stress test of commit 0695a79b.

**How it showed.** Honest clients were told *full*, against P37.

**Causes.**

1. Late or silent intake logs made clients repeat their uploads at several gateways, and each copy used up a place in a quota.
2. The refusal for full disks outlasted them by a round. That is [bug 309](bug-309-full-disks-refuse-as-full.md).
3. The quotas were fixed by the edition, so the gateways that were left had too little room once most had failed.
4. A third of a gateway's room in other gateways' shards was kept for its own TLS connections, which hardly name those. After zones had failed in turn, the clients of the next one did not fit in the rest.

**Fix.**

1. The fixes of [bug 311](bug-311-narrow-links-collapse-position-1.md) removed the repeats that narrow links caused. If another gateway's shard has confirmed nothing for P/12, datagram uploads beyond its quota get no Answer, as those within it do. They no longer start a draw.
2. See bug 309.
3. If too few gateways poll for their quotas to reach the capacity, the intake record lists the silent ones. Each lends its quota for connections to the others' arrivals. A gateway uses that quota only once it has the record, so the sum does not grow. One that is wrongly listed keeps two quotas.
4. At the first draw, nine tenths of the connections' unused room in such a shard go to the draw, unless the shard is flooded.

**What was rejected.** Lending all three quotas would leave none to a gateway that returns, or that one replica cannot hear. Our first form of fix 4 gave the room to floods too, and failed `TestAFloodThatNamesOneShardFitsItsLogsAndDisplacesNobody`.

**What is still open.**

- The record is written 7/6 periods before the deadline, and cannot list a gateway that fails later. The others cannot take its quota without that agreement, since it may only be cut off from them.
- Fix 1 does not cover repeats over TLS, or those that name a home shard of several gateways. Nor does it cover a shard whose logs recover just before the draw.

**Tests.** `gateway.TestSilentLogsRefuseNobodyAsFull`, `TestSilentGatewaysLendOneQuotaEach`, `TestAFailedZonesClientsFitEvenIfTheyAreNearlyAll` and `sim.TestTheLastGatewayHasRoomForEverybody` fail without the fixes. We did not stage these cases on real processes.
The simulator's limit on each gateway now follows the record, and its limit on the round is unchanged.
`gateway.TestBugTheLastGatewayOfSixRefusesNobodyAsFull` is an expected failure.

**Cost.** In a flood, old connections have no quota of their own at a gateway that is listed, or that lacks the round's intake record. The record has one more optional field.
A listed gateway that has not been upgraded keeps the quota that it has lent, so a flood could then exceed `max_uploads`. The intake logs keep their own limits.

**Also open.** Silent intake logs can still cause *full* among TLS clients, or where gateways share a shard.
