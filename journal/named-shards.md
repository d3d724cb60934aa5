# Clients name their shards

The code was added in 97be8692.

[The design](protocol-6.md#two-changes-for-the-servers-sake) says why a client names its shard, and why replies have two tags. This page records what it left open.

## Which shard a gateway names

The shards must be even in any layout, and the pairs of a gateway and a shard must stay few. `netconf.Homes` solves that as a transportation problem, greedily: first on one machine, then in one zone, then anywhere.

When a gateway fails, its clients go to the others, and would name those gateways' shards from the next round on. These options were compared on paper.

| option | result |
|---|---|
| Leave its shard idle. | With half the gateways silent, half the workers peel twice as much. |
| Solve the problem again for the gateways that work. | Each would send half its clients to one foreign shard. Quotas would then have to follow the failures, and gateways that disagreed could overfill a log. |
| Count the clients, and name other shards above a limit. | A flood of questions could push honest clients into the small quotas of foreign shards. |
| Each gateway names each absent gateway's shards for 1/G of its clients. | Chosen. The shards stay exactly even, and the quotas need no news. A gateway's calls grow only with the number that have failed. |

The intake record lists the absent gateways. If the worker on that machine is gone too, as with a zone, nobody names its shard: another worker has taken it over, and has clients of its own.

## Quotas

The design gave foreign shards what the home shard left of two logs. That is too little. With 30 gateways in three zones, and half of them silent, a gateway gets 1/450 of the capacity for each foreign shard, and would have had room for 1/580.

So a gateway's quotas are divided twice, once among its home shards and once among all shards, and a log is half as large again as before. A foreign shard's quota is then 1/200 of the capacity.
A flood can make one shard twice as large as an even flood does. The limits of later positions' shards follow from the logs', and have grown by half too.

## Hedged claims

A hedged claim goes to a gateway in another zone. Chosen at random, that would make each gateway fetch replies from two thirds of all shards in every round.
Clients use `Edition.BackupGateway` instead. It follows the same ring as the backup workers, so that gateway reads the replies' second copy on its own machine.

## Stored replies

Position 2 begins its key stream where ChaCha20-Poly1305 begins its text. So a reply of version 5, without its bytes 112 to 127, has the length and the text of a new one, and only a client can compute the missing tag.
A worker converts its tables before it starts. Converting them in the background would have needed a second reader, or the repair loop would have reported them as lost.
The first start of a large worker therefore reads and writes a day of replies. That time was not measured at scale.

## Results

With 12 machines in three zones, 12,000 clients and 10 s rounds, the servers made 16,132 calls in a round, against 20,112 at 3a81626d. That is one run of each, on one machine, and includes every other change since then.
Most of the remaining calls are polls, pings and cells, and the cells still grow as the square of the machines.

## What the simulator found

- A gateway that got an edition late refused, as *full*, the onions for that edition's new shards (`TestEditionSchedules/17`). It now sends them elsewhere.
- One slow round at a gateway that had just started set the expected delivery time to half a period (`TestFloodSchedules/50`).
- A client whose upload was refused, or that had one denial, waited for that whole time before it asked (`TestSchedules/195`).
- In a large flood with loss, a client could go without claiming for a minute, and its claims in the first 15 s were too few for 10% loss (`TestLargeFloodSchedules/3`, `63`, `73` and `93`).
- At first, honest clients lost draws to a flood. That was the simulator's fault: handshakes now come by datagram, and it gave each datagram client of the flood a prefix of its own.

## Tests that were replaced

| deleted or changed | successor |
|---|---|
| `relay.TestLookupsAskForEachIDOnceAndAnswerForEveryCopy` | The gateway now groups the IDs, and the relay looks up one shard. |
| `adversary.TestDuplicatesAcrossShardsAreRefused` checked that position 1 accepts an onion into one shard. | It accepts any. The test now checks that no copy opens or takes the reply, as does `privacy.TestAnOnionThatIsCopiedIntoOtherShardsReachesNoBucketFromThem`. |
| `mix.TestMailboxRule` gave a copy in any shard the reply. | Only a copy in the named shard may get it. |
| The simulator checked that a refused onion is in no round. | No refusal is final now. It checks that every refused client learns its outcome, and that an onion which was never sent is in no round. |

`privacy.TestAMarkOnAReplyDoesNotPassAnHonestPosition` is new.

## A gateway's first guess

`TestLargeFloodSchedules` failed now and then, with an accepted client that waited 16 to 22 s where 15 are allowed. That happened in 2 of its 102 seeds (6 and 60) in the last run.
With fewer than two rounds to go by, a gateway gives a fifth of the period as the expected time. A client that has lost both copies then sends only three claims in 15 s, and 10% of datagrams are lost each way.

- More frequent claims at that expected time passed both seeds once, but failed `core.TestACrowdRecoversFromCongestion` and `session.TestASlowRoundMakesNobodyReconnect`.
- A shorter first guess would make every client of a large network claim during its first round. Using it only below some capacity would hide the fault from the simulator and leave it elsewhere.

A first guess of a twelfth of the period passed all 102 seeds once (b9684caa), but cost extra claims in the first rounds, which `gateway.TestANATDelaysNoOutcome` forbids.
So a gateway that cannot tell now says zero. A client then waits for a fifth of the period, as before, and from then on claims as often as in a quick network.
A gateway that has just started could do better by taking the time of the last commits from the replicas.
