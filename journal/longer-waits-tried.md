# What the longer waits cost

Several waits now grow with the spread S, so that full gateways survive a cold start or the loss of a zone; see [thirty-machines](thirty-machines.md).
Someone who wrote none of that code tried to break it on real processes, and measured what it costs clients whose gateways have no queues. These runs cannot show what it gains.

No run lost an accepted onion or gave a wrong answer. [One run failed](#the-run-that-failed). The worst cost is that **a dial's timeout of 5 S makes TLS clients miss uploads** when gateways of several zones are silent.

## The method

Unless we say otherwise, a run had 1,200 clients, 30% of them on TLS, six gateways in three zones, no table servers, and four measured rounds of 30 s.
A scratch build set the pace to 120 datagrams a second, which by calculation makes S about 3.3 s. Clients cap it at 3.75 s.
Each ran once, with up to twelve networks on four cores and their folders in memory. Rounds committed within 0.3 to 1.7 s, so differences under a second mean nothing.
Times are seconds from the deadline. *Before* is ace36617, and *after* is cb6d4dfd.

## One gateway, or one zone

Every upload got in, and every round committed. The cells give the last reply by datagram, and over TLS.

| fault | before | after |
|---|--:|--:|
| a gateway is killed just after the deadline | 2.9, 0.6 | 2.8, 0.6 |
| paused 6 s before it | 2.7, 2.7 | 3.0, 3.4 |
| cut just after it | 2.7, 2.5 | 3.3, 4.2 |
| paused just after it | 3.0, 2.7 | 3.0, 4.1 |
| a zone is paused just after it | | 4.2, 3.9 |
| killed 3 s before it | | 3.0, 0.6 |
| cut 8 s before it | | 2.6, 4.2 |

So the early claim's wider window costs a silent gateway's TLS clients about 1.5 s.

## Half the gateways

In the first round, gateways 0 to 2 were paused from 14 s before the deadline, for 26 s. In the fourth, the other three were cut just after it, for 40 s.

| code | paused: uploads in | refused | cut: median by datagram | last by datagram | last over TLS |
|---|--:|--:|--:|--:|--:|
| before | 1,150 | 2 | 10.8 | 43.2 | 16.0 |
| after | **1,112** | **82** | **21.0** | 42.4 | **40.1** |
| after, with the old gaps between claims | 1,110 | 84 | 12.7 | 43.1 | 41.0 |
| after, with the old timeout while an onion waits to be accepted | 1,142 | 6 | 19.5 | 42.2 | 40.1 |
| 13d2d771 | 1,121 | 78 | 17.4 | 42.3 | 40.1 |

- **A dial that meets a second silent gateway** now waits about 17 s, and not 3. The upload is then too late. After the deadline, some clients waited for the repair.
  The fourth row's scratch change saves those uploads. We did not try it where a full zone fails before the deadline, and there it may give up on dials that are only queued.
- **The window of 3 S − 2 s also set the gaps between claims,** at up to 15 s. The third row's change failed the model of a slow round, so 13d2d771 goes only part of the way.
- That some datagram clients wait for the repair is not new. Without a pace, the last took 6.0 s.

## Loss and changing addresses

Every upload got in. The delay was 40 ms each way, and addresses changed from 4.5 s before the deadline to 1.5 s after it. Each cell has two rounds, for datagram clients.

| | before | after | with the old gaps | 13d2d771 |
|---|--:|--:|--:|--:|
| 5% loss, the last reply | 5.2, 11.7 | 11.1, 24.2 | 10.3, 10.0 | 15.0, 12.6 |
| a fifth change address, the last reply | 6.3, 6.3 | 12.1, 12.0 | 11.1, 11.6 | 11.0, 11.1 |
| 6,000 clients at a pace of 600, with 2% loss: 99.9% | 2.9, 2.8 | 2.9, 6.1 | | |
| the same, when instead 1% change address | 6.0, 5.5 | 9.2, 10.5 | | |

A client that changes its address loses both copies of its outcome, so the wider window costs it up to 5 s. The medians did not change.

## Restarts

One gateway that restarted 8 s before the deadline cost nothing. When all six were killed a second before it and restarted 2 s later, the last reply came at 6.2 s before, 18.0 s after, and 11.4 s at 13d2d771.
Killing all of position 1 just after a deadline, for 3 s, aborted that round and the next in all three versions. Every uploader was told.

## A small network with a large capacity

The pace was 60,000, and the scratch build reckoned the first S from a capacity of 2,500,000. There was 3% loss, and no warm-up.

| | before | after | 13d2d771 |
|---|--:|--:|--:|
| gateways 0 and 1 are paused 14 s before the first deadline: uploads in | 1,195 | 1,167 | 1,168 |
| its last reply | 8.6 | 17.6 | 19.0 |
| all gateways restart 25 s before a deadline, and one is paused just after it for 20 s: the last reply | 6.5 | 20.2 | 20.2 |

So until its gateways have seen a round commit, such a network pays a full one's price for faults.

## Aborts in a deep overload

We added faults to the test bed's `overloadRun`: 20,000 clients, periods of 5 s, and gateways with a tenth of the processor time that they need. Position 3 was paused for 2.5 periods, and later position 2 was killed for 1.5.

| code | overloaded rounds | the pause came in | aborted rounds | onions sent in the first two | their last outcome | violations |
|---|--:|---|--:|--:|--:|--:|
| after | 16 | the second | 3 | 618 | 15.2 periods | 0 |
| 13d2d771 | 12 | the first | 4 | 21,396 | 13.2 periods | 0 |

Every uploader learnt its outcome, and the 552 accepted onions of an aborted round did so within 4.2 periods. The last outcomes came only when the overload ended, which is [a known issue](bugs/bug-33-overload.md).
We made no run without e64b4513, so this does not show what that change gains.

## The ledger's polls

With periods of 10 s and no pace, each position's leader was cut, paused, restarted with an empty disk, and restarted with an old one, and a follower was cut one way.
At 13d2d771 all 12 rounds committed. Before, 11 did, and the old disk's round aborted. Neither run had a violation.

## The run that failed

With periods of 4 s, a pace of 800, 2% loss and 5% reconnecting, a gateway was paused, killed or cut in nine of 25 rounds. Eight networks shared the cores, and the load generators fell 1.3 to 1.7 s behind.
Both versions let in only about a quarter of the uploads near the end. The old one had no violation. **13d2d771 had 12 *unconfirmed* and one *never told*.**

All 13 were in the last round, and none was an accepted onion. The record ends 2.2 periods after that deadline. The twelve got their first denial in its last 0.9 s, and the other claimed 0.4 s before its end.
The four that we traced had uploaded at or after the deadline, and next claimed two periods later. So we believe that the run ended while they were still asking, as the tests of overload allow for. The record cannot show that they would have been told.

A further run of 13d2d771 had the same faults, ten more rounds and enough processor time. It had no violation, and 99.8% of its uploads got in. It was never overloaded, so it does not settle that question.

## A mistake, and what we did not try

The first runs of the old code had no pace, because we had rebuilt `deaddrop-server`, and the test bed runs its nodes from `deaddrop-lab`. Four ended without a violation, and we stopped two. We repeated all but the zone's with the pace.

No run aimed at 59063fa2, which needs a drop between a handshake and its Welcome. Only the runs with short periods dropped connections while clients could be going home.
