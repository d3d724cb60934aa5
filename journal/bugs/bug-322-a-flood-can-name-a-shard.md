# Bug 322: a small flood can displace a failed gateway's clients

**Open.**

**Found by** the designer of [protocol version 6](../protocol-6.md).

**How it shows.** A gateway fails after its clients have built their onions, which name its shard. They send those to other gateways, where a flood has named the same shard. With 30 shards, that takes about a sixtieth of the prefixes that a flood of the whole gateway needs, which breaks P39.
The clients lose that one round, are told so, and name another shard in the next. In the test, about 34 of 100 get in, although the gateway has used only half of its room.

**Cause.** Each gateway allows a shard that is not its own only an even part of its quotas. The sum over all gateways must fit the shard's logs, and each gateway decides alone.

**The attempts.** We built two, and undid both. Each failed `gateway.TestAFloodThatNamesOneShardFitsItsLogsAndDisplacesNobody`, whose flood may put 1,242 onions into its shard.

| change | honest uploads that got in, of 100 | onions in the flooded shard |
|---|--:|--:|
| none | 25 to 46, in five runs | within the limit |
| The draw gets the room that TLS connections have left, even in a flooded shard. | 60 to 70, in five runs | 1,340 |
| A gateway has no limit for each shard. | 100 | 1,600 |

The first only moves the harm, since the flood then takes the room of TLS clients that upload late. The second lets a flood put all that the gateways admit into one shard.

**Why it is not fixed.**

- A larger part for every shard lets a flood overflow one shard's logs, which keeps out all of its clients, with no failure at all.
- A larger part once a gateway is thought to have failed is unsafe, because that gateway may have used its own part already.
- An onion cannot move to another shard (P87), and a client may not build a second (P46).
- Quotas that the replicas allot during each round would fix it, and [bug 313](bug-313-full-without-a-flood.md) in part. That needs a design of its own.

**Tests.** `gateway.TestBugAFloodThatFitsAGatewaysQuotasDisplacesNobodyFromAShard` is an expected failure.
