# Hedged claims after the uploads

**We built this, measured it on real machines, and [took it back](#why-we-took-it-back).** [The patch](trials/hedges-after-the-uploads.patch) has the change and its tests, and the sections before the last describe it.

## The problem

[On thirty machines](where-the-time-goes.md#why-the-first-intake-failed), a machine of position 1 took in at most about 58,000 packets a second, and its uploads alone were 36,000.
Uploads come from 15 to 4.5 s before the deadline D. The hedged claims came in the last 7.5 s, or in the last 15 s after a cold start, so the two overlapped.

The simulator shows the same peak. These are thousands of packets a second that a machine received, with 333,000 clients, a tenth on TLS, 1% loss and no tight limit.

| window of the hedged claims | D − 15 to − 8 | to − 4 | to D | to D + 1 | to D + 3 |
|---|--:|--:|--:|--:|--:|
| the 7.5 s before D | 33 to 37 | **57 to 73** | 36 to 45 | 2 | 27 to 39 |
| the 15 s before D, after a cold start | 46 to 62 | **56 to 76** | 19 to 23 | 9 | 19 to 39 |
| the 7.5 s around D | 33 to 37 | 21 to 40 | 32 to 45 | 42 | 66 to 77 |

The last column includes the TLS clients' checks of their links, which bring 38,000 a second for 1.75 s.

## The options

The simulator limited what position 1 can receive to a multiple of the uploads' rate. The real one was 1.6. A run *collapsed* if a round aborted or took under 90% of the clients.
Runs began with a cold start or after two calm rounds, and had two or three rounds of 1,200 clients. A first series is void, since its E came from a round that had cost nothing.

| window | runs that collapsed at 1.3 | at 1.45 and 1.6 | remarks |
|---|--:|--:|---|
| as before | 2 of 2 | 2 of 2 | |
| from D − 4.5 s to D + E/8, where the checks begin | 2 of 2 | 0 of 2 | 53,000 a second |
| 7.5 s from D − 4.5 s | 1 of 2 | 0 of 14 | Three runs at 1.6 had rounds of over 18 s. It covers [the probe](slow-machines.md) of position 1's links, at D − 4.6 to − 3.9 s |
| the same, with a gap for the checks | 1 of 10 | 0 of 2 | It is the flattest, but ends during the replies' transfer |
| 4.5 s before D, and 3 s before D + E/2 | 1 of 2 | 0 of 2 | |
| 7.5 s from D − 3.75 s, with that gap | 2 of 8 | 0 of 12 | |
| 7.5 s from D − 3.75 s | 1 of 10 | 0 of 14 | One more run at 1.6, with a trace, collapsed in its second round |
| the same, but ending by D + E/2 | | 0 of 12 | |

Runs with one seed differ as much as these windows do, so we took the simplest that avoids the probe.
**No window is safe at 1.3.** The claims and checks are 366,000 packets, and there are about 8.5 s for them, which is 1.25 times the uploads' rate.

## The choice

Where S is over E/8, clients hedge in the 2 S before D as they did, but never before D − P/8. If that is less than 3/4 S, the window goes on after D, until D + E/2 at the latest.
That is when the gateways fetch those claims' replies. A cold start no longer has a rule of its own.

A full window first had 2 S, and so went past the deadline whenever S was over 1.9 s. In the model of [a slow round on a full link](slow-rounds.md), that made rounds 1 to 2 s slower.
S is four times the sending of the first copies, so within 3/4 S the claims come at a third of the rate at which a gateway can send. The thirty machines could receive over half of that.

`sim.TestAFirstIntakeFitsAMachineThatReceivesFewPackets` has a limit of 1.5. Before the change its round aborted in 8 runs of 8. After it, 20 of 20 committed by 7.0 s with every client in.

**The costs.**

- With S over 5 s, up to two thirds of the claims share the cores and the link with the round's first transfers.
- After a cold start, a gateway with over about 6,000 clients announces such an S. If it then fails, and the round is quick, its clients' second copies can come as late as D + 3 s.
- With S from 1.9 to 5 s, the claims are up to twice as dense as before, but have the link to themselves.

## The scale model

Each cell is one run on four cores, with no violation in those that held. Times are the 99.9% latency of each round, in seconds.

| workload | before | after |
|---|---|---|
| `calm` | 7.58, 7.27 | 7.36, 7.34 |
| `zone-loss` | 6.8, 12.5, 11.9 | 6.9, 12.6, 11.9 |
| `zone-slow` | 9.8, 13.9, 11.7 | 8.3, 13.7, 12.2 |
| `storm` | 8.2, 7.8, **15.9**, 7.5 | 7.9, 7.3, **15.5**, 7.5 |
| `calm`, with `all_packets_s` at 4,800 | 9.3, 9.3 | 9.3, 9.2 |
| at 4,200 | 33% and 45% got in | an abort, and then 5% got in |
| at 3,800 | an abort, and then 6% | two aborts |

**With one limit for both directions, the change gains nothing, and those two collapses were worse.** Uploads with their Answers are then most of the peak. The change helps only where receiving is the limit.

## Repeats of uploads

The five repeats come at fixed fractions of the time that is left. So if no upload were answered, they would arrive at 1.3, 2, 3, 6 and 12 times the uploads' rate, each in a shorter span.
That fits the 116,000 packets a second that were sent to a real machine at D − 3 s, if about half of its uploads were unanswered.

We tried leaving out the first repeat, the last two or three, or every second one. With a limit of 1.0, or of 1.2, every run collapsed all the same.
At 1.15, only leaving out every second one saved the first round, and the next then aborted. Without the first repeat, a limit of 1.2 let every upload in, but the round still aborted.
Fewer repeats would also lose rounds when a zone fails on a lossy link, so they stay.

Requests for keys are no part of the peak. The keys come with the last round's Answer or with the Welcome.

## A test that was replaced

`core.TestClaimsAddLittleToASlowRoundOnAFullMachine` had one seed, and allowed a quarter more than a round without claims. Its third case passed by luck: before this change, 27 of 40 seeds missed that limit.
It now bounds the mean and the worst of twelve seeds, and `core.TestBugClaimsAddAtMostAQuarterToAVeryLateRound` keeps that case's old limit as an expected failure.
The test still fails if the first claims come within 2 S. It does not notice if later claims get the head start too, since that leaves the means as they are.

| case | limit before, s | now | mean before the change | after |
|---|--:|--:|--:|--:|
| a punctual round | 7.66 | 6.5 | 6.93 | 6.15 |
| 6 s more work | 15.16 | 15.0 | 14.71 | 14.74 |
| a short E | 12.66 | **13.2** | 12.82 | 12.82 |
| a cold start | 15.16 | 14.0 | 14.60 | 13.54 |

## Why we took it back

On [thirty machines](reference-cluster.md#the-runs) with 5,000,000 clients, it did not lower the peak. A machine received 39,000 packets a second in the last 3 s before the deadline, where it had received 36,000 some seconds earlier.
The four rounds with it took 10.3 to 11.7 s. In three of them, one slowish machine's first transfer ended 2 s after the others, which fits a queue of claims in its tunnel.
Of eight rounds without it, five took 7.3 to 9.2 s, and three took 10.1 to 17.8 s beside a far slower machine. The hosts' load changed between those runs, so this is evidence and no proof.

With 10,000,000 clients, the first intake got its uploads in, but the first measured round aborted all the same. The scale model with one limit for both directions had also been worse, and the change needed a looser test.
The wrong guess was that receiving has a limit of its own. A tunnel spends the same cores on both directions. The earlier window and the original test are back.
