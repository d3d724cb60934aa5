# Bug 681: A flood of claims stopped all second copies

**Fixed.** By reading, the third release had it too.

**Found by** [an independent attack](../capacity-attacked.md) on the pace.

**How it showed.** Strangers claimed invented onions of an earlier round, at twice the gateway's ceiling. On a fake clock, none of 200 second copies left while that lasted.
A round's table stays in memory until its last copy has left, so the gateway would also have kept one more table in each round. `pace_writes` makes such a flood cheap, since outcomes that wait for it hold up datagrams too.

**Cause.** Second copies waited for late claims without a limit.

**Fix.** After 10 s the two take turns. By then an honest round has sent its second copies, or leaves them out because the link is full.

**Tests.** `gateway.TestAFloodOfClaimsDoesNotStopSecondCopies`.

**Cost.** After that time, late claims get half of the pace until the second copies have left.
