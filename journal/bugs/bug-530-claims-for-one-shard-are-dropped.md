# Bug 530: A gateway dropped most claims that came for one shard at once

**Found by** reading the limits on late claims, during the work on [a lost zone](../lost-zone.md).

**How it showed.** In a test, and in no run at full size. After a storm or a lost zone, most of one gateway's clients claim at one other gateway, and nearly all name one shard. On the reference cluster, all but 585 of those that came during one lookup would be dropped, and each would cost its client 9 s.

**Cause.** A shard has one lookup at a time, which lasts until its outcomes have been sent. The room for claims that come meanwhile was divided equally among the shards, so that [a dead shard](bug-05-claims-behind-a-dead-shard.md) could not take it all.

**Fix.** Each shard keeps its part. Clients whose tickets show a recent upload also share a reserve, as large as the gateway's quota.

**Tests.** `gateway.TestClaimsThatWaitForTheFirstCopiesAreKept`.

**Cost.** A quota of claims can wait, and as many can be set aside. That is about as much memory as two quotas of rows in a round's table.
