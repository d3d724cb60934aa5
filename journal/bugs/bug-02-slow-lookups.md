# Bug 2: a gateway threw away replies that took over 5 s to fetch

**Found by** the independent review of overload at commit 4cd39cd.

**How it showed.** An onion was accepted, its round committed, and 25 periods later its sender was told *expired*. A gateway that is short of processor time makes its own fetches that slow, and one timeout dropped 4,804 rows.

**Cause.** Every fetch of replies had one attempt of 5 s, after which the round's table was erased. Each later Claim got the same 5 s, so while fetches stayed slow none ever succeeded.

**Fix.** A fetch has no timeout. It lasts until it succeeds or the round's replies expire, both for the table and for Claims. The hedged call below it already replaces a worker that is silent, so a timeout added nothing but a fresh start.
After 5 s the gateway stops answering Waiting to the clients that it owes. It may be the one gateway that cannot reach their shard, and Waiting would keep them there.
[Bug 5](bug-05-claims-behind-a-dead-shard.md) has the other half of the change, which keeps long lookups from delaying others.

**Tests.** In `gateway`: `TestAnAcceptedOnionGetsItsReplyFromASlowGateway`, `TestASlowGatewayAnswersAClaim` and `TestAGatewayThatCannotReachAShardHoldsNoClientAndKeepsTrying`.

**Cost.** While both workers of a shard are down, a gateway keeps the table of each round that committed just before, and calls those workers about once a second for it.

**Not chosen.** Retries with a doubling timeout would repeat the work that was already too much, and would leave Claims at other gateways with their 5 s.
