# Outcomes through a lost zone

## The problem

A datagram client is sent its outcome by two gateways, in two zones. When a zone of position 1 fails, two thirds of the clients are left with one copy.
With 1% loss, 0.8% of all datagram clients then get none, and the round's latency is whatever their claims take ([bug 490](bugs/bug-490-a-lost-zone-on-a-lossy-link.md)).
In [the scale model](scale-model.md) with 5,000,000 clients that was 23 s, although the round had committed by 6 s. There were three reasons.

- The first claim went to the backup gateway, which for half of those clients was the dead one. The second came 9.25 s later.
- The first claim's window was 9.25 s long, because a client cannot tell a lost copy from a slow round, in which everybody claims.
- That window began at E, which included the time for the second copies.

## The options

| option | bytes in each calm round | result |
|---|--:|---|
| The surviving gateway sends both copies | 314 | 11.9 s in an earlier trial, which ignored P35. Either gateway may be the survivor, so both the upload and the hedged claim must pay for 157 more bytes. That is a fifth more traffic |
| A second hedged claim, in the third zone, which is answered only after a failure | 157 | Reasoned. It adds a sixth packet to each round, and packets are what a full gateway lacks |
| Only clients that have seen loss pay for a second copy | 0 to 314 | Reasoned. A newcomer has seen nothing, and the length of its datagrams would help to follow a client |
| Shorter waits between claims | 0 | 11.0 s in an earlier trial, but one slow round then stalled the network |
| The first claim goes to a third zone, within 2 S after E | 0 | 12.5 s. But denser claims made a slow round up to 1.8 s slower, and `core.TestClaimsAddLittleToASlowRoundOnAFullMachine` failed |
| **The same, but the window keeps its length and begins earlier** | **0** | **13.0 s.** Chosen |

## The choice

1. **The first claim goes to a third zone.** Whichever zone has failed, the client then has two independent chances. A client that has left a zone does not hedge there either.
2. **E is the end of the first copies.**
3. **Outcomes and claims have one order.** Each chain has a pseudorandom place in each round. A gateway sends first copies in that order, and clients claim in it.
   So a client can claim before E, once its own outcome is due. The window ends at E + 2 S, and claims are no denser than before. Only the first claim moves: when the later ones moved too, the test of slow rounds failed again.
4. **Second copies go in the opposite order.** A backup thus begins where a slow gateway would end. Both still send everything, so P36 does not depend on any gateway's word.
5. **A gateway keeps a quota's worth of its participants' late claims.** It used to set aside 16,384 divided by the number of shards for each shard, which is 585 on the reference cluster.
   A third zone's gateway gets tens of thousands for one shard, and their outcomes wait for its own first copies. The scale model hides this, since that limit is 90 times too generous there ([bug 530](bugs/bug-530-claims-for-one-shard-are-dropped.md)).
6. **After a lost zone, a full link leaves out no second copy.** A claim that comes before the commit looks like a hedged one, so a late round would otherwise undo the first point.

We first meant to order by the onion's ID. But then the times of a client's claims would depend on its onion's bytes, and no test could compare a talking client with an idle one exactly.

**The cost** is no padding and no packet for a client whose outcome comes when it is due. In a late round, the first claim used to meet the hedged one at the same gateway, and now earns a third copy of 157 bytes.
Over the three rounds of `zone-loss`, a datagram client paid 1,699 bytes a round in place of 1,657.
In the model of a slow round on a full machine, the head start takes a round that is 4.6 s late from 11.9 to 12.4 s.

The head start was chosen for first copies that take S/2, as they do under a ceiling. Without one, S has since become four times their time.
If S is then near its limit of P/8, up to 9% of the clients claim just before their own outcome, which costs up to 28 bytes a client. That is reasoned, and was not measured.

## What each change gains

The simulator ran the crowd of `sim.TestALostZoneDelaysNoClientOnALossyLink`, with one change at a time switched off. These are the latencies of the round that lost the zone, in three runs each.
Its rounds have 1,980 clients, so each figure is the second slowest reply.

| switched off | latency, s |
|---|---|
| nothing | 11.1, 11.5, 11.7 |
| the third zone | 26.6, 27.4, 28.2 |
| the head start | 12.2, 12.6, 12.8 |
| E without second copies | 12.3, 13.3, 19.6 |
| all but the reserve for claims | 23.4, 29.4, 31.2 |

The 19.6 is chance: two clients lost their claims too. With a slow machine and no lost zone, seven runs with all those changes and seven without took 21 to 30 s and 23 to 30 s in its first round.

The reverse order shows only in `gateway.TestSecondCopiesRelieveASlowGateway`. A gateway that needs 4 s there has all its clients served within 1.6 s, and the test fails if the backup uses the same order.
Our simulated runs for it, and for the sixth point, are void. They had no ceiling, and their tails were long with and without the change. The likely cause is that one batch of simulated outcomes overflows a simulated link's queue.

## The scale model

Each row is one run, on four cores of a shared host, and none had a violation. Times are the 99.9% latency in seconds. The later rows include the [one pace](one-pace.md) and other changes of the same day.
The last column says whether the run kept the workload's `pace_datagrams` and `pace_writes`.

| workload | the round of the fault, and the next | limit | code | ceilings |
|---|---|---|---|---|
| `zone-loss` | 23.1, 21.8 | 14 | before | yes |
| | 12.5, 11.4 | | the trial with a window of 2 S | yes |
| | **13.0, 12.0** | | points 1 to 4, but for the displaced clients' hedge | yes |
| | 9.9, 9.1 | | all six, while S was still twice the first copies' time | no |
| `zone-loss-before` | **12.7, 11.0** | 14 | points 1 to 5 | yes |
| `dead` | 23.7, 9.6 | 15, then 10 | that trial, in order of ID, with the old pace | yes |
| | **14.6, 10.1** | | points 1 to 4 | yes |
| `zone-slow` | 36.4, 22.4 | 15 | that trial, in order of ID, with the old pace | yes |
| | 65.2, and 34.0 with 81% in, on an overloaded host | | with an early form of the steering | yes |
| | 43.6, 14.5 | | points 1 to 5 | yes |
| | **37.1, 14.1** | | all six | yes |
| `storm`, at a deadline | 20.0 | 15 | the trial with a window of 2 S | yes |
| | 28.6 | | points 1 to 4, with claims queued in another way than point 5 | no |
| | **20.0** | | points 1 to 5 | no |

Without any loss of a datagram, a lost zone took 9.6 s in an earlier run with ceilings. That is the floor for `zone-loss`, and the rest is the claims' window.

## What is still missed

**A lost zone with a slow survivor no longer aborted, but takes 37 s.** A machine at half speed is under position 1's threshold for slowness, so it kept its shard and stood in for a dead worker too.
The round committed at 14 s. Meanwhile each gateway got about 600 claims a second by datagram and up to 670 over TLS. The latter cost about three packets each, so together they nearly fill the slow tunnel's 2,800 a second.
That tunnel drops packets outside the machine, where the pace cannot see them. About 1,000 of 60,000 clients needed a second or third claim, and we did not find out which.
The next steps are to leave such a worker out, and to spread the claims over TLS as those by datagram are.

**A storm takes 20 s.** Each machine of position 1 used 2.9 CPU-seconds in that period, which is 18 s of its 0.16 cores. Handshakes over TLS ended last, and the last datagram client had its reply at 18.4 s.
The timetable alone would also miss: E was 8.4 s, and E + 2 S is 15.9. A client that is told of its new address could claim at once, but this workload does not tell it.

**A dead machine of position 1 costs 3 s before position 2 has its input.** Its stand-in fetches and peels the shard's second log only after the deadline. Doing that earlier was not tried.

## The slow survivor, once more

With [fewer dials](needless-dials.md), `zone-slow` ran three times on five cores. Every client got in, and there was no violation. The first run was before [the later hedges](hedges-after-the-uploads.md) and [the pace's faster recovery](one-pace.md#after-a-burst-of-other-traffic).

| run | the round of the fault, s | the next, s | their commits, s | the slowest reply, s |
|---|--:|--:|---|--:|
| 1 | 13.4 | 10.6 | 6.2, 5.7 | 40.1 |
| 2 | 13.5 | 11.3 | 6.1, 6.2 | 41.4 |
| 3 | 13.6 | **17.1** | 6.2, 8.8 | 32.8 |

So the limit of 15 s holds in five rounds of six. In the sixth, position 2 had its input only after 4.0 s, and the commit came 2.2 s after the replies. We did not find out why. The slowest replies were all [bug 792](bugs/bug-792-a-stale-backup-is-claimed-first.md).
