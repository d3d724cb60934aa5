# Admission

*Later:* reserved places were a mistake, and [a fair draw](fair-draw.md) replaced them.

Built in fc8e2a2. The options that lost were only reasoned about.

## The problem

`capacity` was not enforced. Intake took four times as much, first come first served, and an attacker always comes first. A client that was already
sending should keep its place during a flood, also when its gateway fails. But gateways keep nothing about a client between rounds, and Accepted
cannot be taken back.

## Where to count

| option | why or why not |
|---|---|
| At the intake logs | They are where an onion is accepted. But a shard has three logs that do not know one another's lengths, and a refusal would come half a second late |
| Leases from the replicas | Exact, but a consensus write on the path to Accepted, and no admission in a stall |
| **An equal share for each gateway** | Chosen. It needs no coordination. Clients choose gateways at random, so the shares fill unevenly, and a network needs some spare capacity |

## When a gateway fails

| option | why or why not |
|---|---|
| Every gateway leaves room for a failed machine's clients | Strict, but a network of three gateways could then use only two thirds of its capacity |
| A place is honoured at two gateways at all times. This was the plan | An attacker uses each of its places twice, with two different onions, in every round. To stay within the capacity, only half of it could be reserved |
| **The backup honours a place only while its home is down, out of the home's share** | Chosen. Gateways already call the replicas twice a second for ticket keys, so the replicas know who is silent within 1.5 s |

What is left: in the one round in which a gateway fails, a cheating client that has already uploaded there can upload again at its backup. The round can then
exceed the capacity by at most that gateway's share, and intake has room for that. We preferred this to limiting the backups, which would let the same
cheats displace honest clients.

A restarted gateway has forgotten how many places it had reserved, and would give them all to a flood. So the replicas keep its last report, and save it once a period.
A file on the gateway would not survive the loss of its disk.

## The lottery

An attacker never gives up a place, so a sixteenth of each share is never reserved. Waiting until the deadline to draw lots would delay every newcomer's
Accepted. Instead each newcomer wins with probability (free places) / (last round's entrants), by a keyed hash of its serial, so asking again does not help.
Those who upload first then take only their proportional part. The first round of a flood has no estimate yet, and goes to the attacker.
While anyone is being refused, one /24 or /48 may enter for an eighth of the free places. The prefix is that of the address to which the ticket was sent,
which cannot be spoofed.

## A mistake

Places at first aged only in rounds that reserved a new one. So once a gateway was full, nothing lapsed, and it stayed full after its clients had left.
`TestAnUnusedPlaceLapses` found that.

## An independent attack

A reviewer who wrote none of the code attacked the tickets and admission, and reproduced 13 problems. It found no wrong answer, no amplification and
nothing that depends on who talks. Most of the problems came from one wish of ours: to keep only counts, and nothing for each client.

| found | what happened | fix |
|---|---|---|
| An older ticket counted its place a second time | With 120 of 320 places in use, every newcomer was refused | Places are counted by serial. That is about 30 bytes for each client between rounds, which the plan wanted to avoid |
| A ticket with a place was exempt from the budget for claims | One ticket caused 80,000 searches, and a replayed claim displaced another client's | Three exempt claims a round, and one lookup in 200 ms |
| The cap for a prefix skipped reserved places | One /24 won 640 places of 640 | It counts them too |
| Replayed uploads counted as lottery entrants | 9 of 200 lottery places were filled | A refused serial enters once |
| A restarted gateway believed the first replica to answer | 2 of 32 established clients got in, for six rounds | It reads each replica's copy before it overwrites that one |
| After a restart, cheats uploaded again | 0 of 28 established clients got in | Earlier uploads count only against newcomers. That round too can exceed the capacity by one share |
| A thief's report named a distant round | The replacement gateway refused every second round | Impossible reports are ignored |
| The gateway and all replicas restarted together | 0 of 32 established clients got in | The replicas save the reports |
| A forged ticket outlived a revocation on an open connection | The thief kept its places | The place goes with the key |
| A thief on the path blocked handshakes | It kept a client's key for all 48 simulated hours | A client gives up a ticket that no handshake has renewed |
| An upload repeated on a new TLS connection | The client lost its place | The connection learns it |

These are left. The first two have failing tests in 1e224bd.

- **A gateway that clients cannot reach, but the replicas can, is never found to be down.** During a flood its clients then enter the lottery. Letting
  backups honour places anyway would let every attacker use its place twice.
- **Adding gateways shrinks each share.** If a gateway was fuller than its new share, some of its clients lose their places. Raise the capacity in the same edition.
- A ticket travels in the clear, and is used until it is replaced. An observer who drops the answers can link a client's addresses.
- A revocation that is dated no later than the previous one replaces no key, and a gateway leaves expired keys to the garbage collector.
- A full send buffer blocks the goroutine that reads that socket.

## The audit under faults

The independent audit then ran both transports under faults and floods, on about 630,000 onions. No message went wrong, but it found five broken promises.

| found | cause | fix |
|---|---|---|
| After one replica lost its disk, a gateway that restarted ignored earlier tickets | Each key was on one replica. We had reasoned that running gateways remember it, and overlooked those that restart | Replicas copy one another's salts. Gateways no longer prefer the keys of replicas that are up |
| A client that uploaded at its backup for three rounds lost its place | Only its home renewed the place | In its second round away, the place moves to the gateway that it uses |
| After a long stall, a restarted gateway honoured lapsed tickets | Tickets lapse by commits, and the ledger had forgotten them | The gateway's report to the replicas lists the latest commits |
| A round took 8,007 onions, with a capacity of 8,000 | A restarted gateway drew the round's lottery a second time | It counts the lottery as drawn in the round in which it starts |
| The boards of a long stall's first rounds were reported as expired, and not as aborted | The mirror asked only the workers, and such rounds have no outcome | It also consults the history |

## Changes to the network

Three long tests demand that no client loses a round while operators change the network. [They failed](datagram-load.md), and we changed the system.

**A revocation cost most clients a round.** The plan was that an old ticket then buys only a place in a staggered handshake, and we had built that. But a revocation is
routine: every replaced replica has one. We considered a shorter stagger for small networks, which would still cost a large one two rounds. Instead, old tickets work
for four more periods. They hold no place, and a request to renew comes in place of their successor. The plan's concern was that a thief follows a client's keys for ever, and he
still loses them at the handshake. What he gains is four periods in which he can forge newcomers' tickets, as he could before the revocation. Gateways also free all places at once, since
the clients return with new serials.

**Draining a gateway shrank the others' shares,** just when its clients moved to them. Sending a refused client to a second gateway would, by our estimate, still have left
too little room, because a place stays reserved for three rounds after its client has moved. So only serving gateways divide the capacity, and a drained one gets an extra share for nine rounds.
A flood in those rounds can exceed the capacity by that share. We preferred this to refusing honest clients at every planned change.

## Claims during a flood

In the first flood of 630,000 newcomers, three lottery winners whose gateway was killed never got their outcome, and the checker called that a violation. A refusal by datagram is not final, so every refused client
claims too, and the winners' claims shared one budget with those. A winner's ticket now records the round, and its claims have the priority of a client with a place. A winner that lost its receipt as well still competes with the flood.

## A review of those fixes

Another reviewer reproduced two ways for a thief to outlast a revocation. A stolen replica could hand out a key that claimed a revocation far in the future, and that key then displaced every honest one.
We had let keys announce revocations for the sake of a gateway that had missed one. Such a key is now provisional: it seals nothing, and is forgotten once no replica lists it. And repeating an upload on an open
connection brought back the place that the revocation had removed, so the connection now also gets a new serial.

## One replica's counts are not enough

In one simulated flood all of position 1 restarted, and for a round a gateway could hear only a replica with an old disk. It gave its clients' places to the flood, and later refused one of them.
A gateway now reserves no new place until it has read the counts of two replicas. In another schedule all replicas lost power 25 s after their last save, with the same result. They now save within a second when a gateway has reserved more places. Places from the last 1.5 s can still be given out twice.

## Newcomers during a rolling restart

With every client on TLS and two gateways, a restart sent half the clients to the other gateway, and they filled its share. They could still go home, but up to 11 newcomers a round could not, and were refused.
A client with a place elsewhere now leaves the last sixteenth of a share to those without one. That alone was not enough: refusing such a client also started the lottery in the next round, and now it does not.
With both changes `TestChangeGateway` and `TestChangeFormat` passed with `-tls`. `TestChangeRestart` with `-tls` still failed, with 27,999 replies of 28,000, where it had had 27,968. That is not yet fixed.
