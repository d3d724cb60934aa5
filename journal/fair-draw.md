# Admission by a fair draw

**The problem.** [Reserved places](admission.md) were meant to protect established clients from a flood. Attacks from outside showed that they did the opposite.
Nine address prefixes kept the lottery's estimate at 1, and 0 of 480 newcomers got in over 12 rounds. After a revocation, one address took every place and kept it.
Without any flood, a few hundred clients were left out after a gateway came back. The mechanism also needed a failure detector, counts saved on the replicas, and six kinds of placement.
Every repair had added a special case.

**Options.** Only the chosen one was built. The others were reasoned about.

| option | why not |
|---|---|
| Repair reserved places (a4e442c) | Any state that lasts between rounds is something that an attacker can acquire once and keep. Tickets cost only a handshake. |
| Leases at two gateways | In an earlier model they protected established clients from larger attackers, but needed 3.5 times the capacity and five more rules. |
| A limit for each prefix, applied as uploads arrive | It needs no waiting and no sorting. But whoever comes first takes the limit, so a limit of 16 holds out against only about 2,800 prefixes at full size. The draw holds out against about 45,000. |
| **A draw that is max-min fair among prefixes** (bb48f28) | Chosen. [protocol.md](../docs/protocol.md#admission) has the rules, and what a flood can still do. |

**Where the first plan was wrong.**

- It had one draw, a second before the deadline, and then admitted uploads while there was room. In a flood there is no room. So the clients of a gateway that dies just before the draw
  would all lose the round. The first draw now gives out three quarters of the share, and a second gives out the rest. Winners of the first count in their prefix's rank, so two draws order entrants as one would.
- We first put the second draw at the deadline. Its winners could then reach a log after the freeze, since sorting takes time. It is now a hundredth of a period earlier.
- It let any upload on an old TLS connection skip the draw. One connection can carry 64 tickets in a round, so 93 connections used up that share in a test. Only a connection's first upload skips it now.

**The IPv6 prefix is a /40.** With /48s, one ordinary allocation would be 65,536 prefixes. With /32s, a whole provider would be one crowded prefix. A /40 makes an allocation 256 prefixes, which the tests withstand.

**One budget.** Each request is charged to its serial, source address, kind and round in a fixed array of token buckets. The plan was to charge only the serial and the address, and to let
first requests through free. That needs a table of serials. Without one, a replay of last round's upload with the client's own address on it would spend the tokens for this round's. Putting the kind and the round in the key gives the same promise with no table.
Our first version shed every busy prefix whenever the gateway was 100 ms behind, which would have dropped all the hedged Claims from a carrier's NAT. Without a flood, it now sheds neither uploads nor the claims of clients that have uploaded.

**Claims.** Invented claims that were spread over the kept rounds each became a call to a worker. In `TestClaimsCannotOverloadWorkers`, a4e442c makes 6,171 calls in four seconds, and up to 171 at once.
One goroutine now looks up one batch at a time, so there is at most one call for each shard.

**Connections.** One rule, "the prefix with the most connections loses one", would let 256 attacking prefixes evict most Tor users, who share few. Never evicting a client that uploads would let one address keep every slot.
So three quarters of the slots can be protected, and the rule applies to the rest.

**Ticket keys are not named by a ledger record,** although that was the plan. Requests over TLS now need a ticket too. A gateway that restarts during a stall would have no record, so it could not even tell its clients that the network is stalled.
A gateway instead seals with the newest trusted key that a replica last listed. That also removed the rules for provisional keys and for waiting until a key has spread. The grace after a revocation now follows from the round
in which the replacement key was made, so a gateway that restarts gives the same grace as the others.

**What it costs.** The intake logs must hold a flooded round, so their limits, and with them the most that a corrupt position can make the next one receive, are about twice what they were.
[gateway-second-pass.md](gateway-second-pass.md) has the measurements under a flood.

## Further rules of a gateway under load

A gateway also limits the uploads that name each shard, and allows the most for the shards that it names in its Answers.
If the replicas hear fewer than `needed` gateways when they assign a round's logs, the silent ones lend their quotas for connections to the others, for uploads in order of arrival.

A flood cannot lower it if the workers and their links are fast enough for the capacity, and each gateway can get 120 µs of processor time in a period for each place of its quota.

Handshakes get the time that requests and their responses leave. A **starved** gateway, which can carry under a sixteenth of its clients, serves claims first, and may answer tens of periods late.

A gateway has three quotas. One is for the round's first upload on each TLS connection that was open before the round, and one for other uploads in order of arrival. After those the round is **flooded**, and an upload is an **entrant** in a draw for the third.
Three quarters of the third quota are drawn P/15 before the deadline. The rest follows at P/100, for clients whose gateway has just failed. An entrant learns the result by repeating its upload.
The draw is fair among [prefixes](../docs/protocol.md#tickets): every prefix's first entrant goes before any prefix's second, in an order that is secret and new in each round. The prefix is the ticket's, so forging a datagram's source gains nothing.

A full gateway closes a connection of the most crowded prefix, preferably one that has carried no upload or claim.
