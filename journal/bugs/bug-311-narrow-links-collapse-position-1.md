# Bug 311: narrow links made position 1 collapse

**Open in part.** Links that are a little short now carry every round, and links that are far short shed clients and go on. But the first rounds of a deep shortage abort, and silent clients take seven rounds to return.

**Found by** the runs on [thirty machines](../thirty-machines.md#why-10000000-collapse), and then on one machine by an independent stress test of commit 0695a79b. We have not shown that the two have the same causes.

**How it showed.** The test has 20,000 clients, a period of 6 s, a noise of 1,000 and five machines in each position, run with `deaddrop-lab fleet`. Each machine is a network namespace. Those of position 1 send through `tc qdisc ... tbf rate 16mbit burst 32k latency 100ms`.
Position 1 can then send 60 MB in a period, and a calm round needs 37. Yet all nine rounds aborted, with a fifth of the uploads. 1,684 uploads were never told their outcome, and 1,302 were refused as *full*.

## The bytes

A scratch build logged every call in `rpc.Client.askOther`. These are one round's megabytes that position 1's machines were asked to send to another machine. A cancelled call counts in full, although part of it may never have left.

| call | calm, at 30 Mbit/s | first round with clients | second | fifth |
|---|---|---|---|---|
| `/append`, not as a backup | 0 | 0 | 5.8 | 10.1 |
| `/append`, as a backup | 0 | 0 | 9.8 | 17.3 |
| `/copy` that succeeded | 5.1 | 5.1 | 5.5 | 2.3 |
| `/copy` that failed | 0 | 0 | 8.5 | 9.3 |
| `/onions` | 0 | 0 | 1.8 | 0.8 |
| `/lookup` and `/prefetch` | 0 | 4.9 | 1.2 | 1.6 |
| `/cell`, `/output`, `/back` and `/table` | 14.5 | 14.5 | 9.6 | 3.2 |

A zero means under 0.3. In a calm round a gateway's log is on its own machine. Gateways received 40,000 datagrams in a calm period, and 150,000 in a collapsed one.

## Causes

The first round commits after 2.8 s, just as the next one's uploads begin. Then:

1. **Gateways without a pace sent all outcomes at once,** about three for each client, since a slow round makes everybody claim. Their own machines dropped over half of those datagrams (`SndbufErrors`), and the next round's Answers with them. Those clients claimed at other gateways, which fetched the replies over the links.
2. **Clients without an Answer repeated their uploads at other gateways.** Each sent the onion to the shard again, and counted it in its quota, which explains *full*.
3. **Gateways sent each late batch to further logs.** That costs three transfers: to the head, to its tail, and back to the shard's worker. `rpc/budget.go` counts peers, and allows four of five.
4. **A frozen log went on sending.** Each batch that had queued at the head sent the tail the whole unconfirmed backlog again, up to the round's cutoff.
5. **Replicas asked a third worker to keep a late reply table.** It fetched the table over the same link as the second, and `/table` grew from 2.9 to 5.5 MB.
6. **Nobody was shed.** Gateways measured only processor time. The replicas ignore late rounds that have few uploads, and count only those in the input, which a collapse makes few.
7. **Clients' traffic does not slow down when a link is full, and the servers' does.** A capture at 5 Mbit/s showed that 70% of position 1's bytes were TCP to clients, and about a tenth went to its own machines. Datagram clients that heard nothing had all turned to TLS, and dialed again after each timeout.
   At 16 Mbit/s, gateways noticed nothing until a round's intake had suffered. By then clients had repeated their uploads, and the copies made the next round larger.

## Fix

1. Without a pace, outcomes wait while the sockets have 128 KiB unsent. Second copies are left out if the link is still busy a third of a period after the deadline (`gateway/unsent.go`).
2. A gateway whose link is congested and whose logs confirm late ignores datagram uploads for other gateways' shards, as one that is short of processor time already did.
3. Backups of appends have a budget in bytes: a tenth of what was answered in time (`rpc/repeats.go`). Hung logs are still bypassed, since [bug 330](bug-330-one-hung-disk-spends-the-repeat-budget.md) was fixed.
4. A frozen log sends nothing more. While logs are late, a batch that meets a closed log after the deadline tries no other.
5. While most gateways report congestion, replicas wait longer before they ask a third worker, by a third of the time left until the cutoff. One slow worker causes no such reports.
6. A gateway reports congestion if its logs [fall behind](bug-331-a-slow-disk-passes-for-congestion.md). That sheds nobody, but clients repeat less. If a round then aborts, the replicas shed at once, and aim at a commit before the next uploads begin.
7. A gateway watches its own machine's queue (`gateway/link.go`). Once that has been busy for 30% of the time, its Answers and its reports say so. It then answers the first step of a datagram handshake only while the queue is short, and takes TLS handshakes from the lobby at a pace that follows the queue.

## Results

Each row is one run, on two to four cores of a busy machine. Rounds at 16 Mbit/s vary by a second from run to run, so small differences mean nothing.
The first table is from before fix 7. There, "all" is fixes 1 to 6, with the first form of fix 5, which is among the failed attempts.

| Mbit/s | code | committed | uploads in | violations |
|---|---|---|---|---|
| 16 | before | 0 of 9 | 20% | 2,987 |
| 16 | fix 4, and fix 3 with a larger budget | 5 of 6 | 94%, but the generator lagged | 0 |
| 16 | also fix 6 | 3 of 5 | 71% | 0 |
| 16 | also fix 2 | 4 of 5 | 81% | 0 |
| 16 | all but fix 1; two runs, with the last reply after 19 s | 5 and 4 of 5 | 100%, 94% | 0 |
| 16 | all; two runs, with the last reply after 7 s | 5 and 5 of 5 | 100% | 0 |
| 16 | all, and one machine slow for a round; two runs | 9 and 9 of 9 | 99%, 100% | 0 |
| 16 | all, with the two later changes and that fault, on two shared cores | 9 of 9 | 99.8% of those sent in time, but the generator lagged | 0 |
| 16 | all but fix 5, with that fault, on eight cores | 8 of 9 | 79% | 0 |
| 10 | all, for 17 rounds | all but the first | 45% to 65% | 0 |
| 5 | all, from round 2 to round 17 | 5 of 16, with the last four | 11% in those four | 14, all *full* |
| 5 | all, from a cold start, for 13 rounds | none | none | 0 |

Two changes came after the earlier runs at 16 Mbit/s and the cold start: the rarer overdrafts and the earlier commit, both under the failed attempts.
After the limits of 10 and 5 Mbit/s ended, 99% were back in the sixth and the seventh round.

These runs have fix 7, the present fix 5, and shedding after a round without an input. We did not measure those three apart.
They lack the fixes of bug 331. The one run with those was void, since its generator shared its cores and lagged by 20 s.

| Mbit/s | case | committed | uploads in | violations |
|---|---|---|---|---|
| 16 | before them, with the slow machine | 6 of 7 | 68% | 0 |
| 16 | with the slow machine; two runs | 6 of 6, 9 of 9 | 100% | 0 |
| 10 | from a cold start, for seven rounds | all but the first | 32% to 56% in those | 0 |
| 5 | before them, from a cold start | 0 of 9 | none | 310 |
| 5 | from a cold start, for eight rounds | all but the first three | 6% to 11% in those | 0 |
| 5 | from round 2 to round 9 | all but the first three | 7% to 13% in those | 0 |

In the last run, position 1's processes had 766 MB before the limit, at most 907 during it, and 844 two rounds after it. Their open files went from 2,881 to 6,501, and were back while the limit lasted. A cold start took them to 16,000 for a few rounds. Goroutines were not counted.

These are single runs of the original test, with the fixes of bugs 330, 331 and 380. Each had three or six cores to itself, and its generator lagged by at most 0.12 s.

| Mbit/s | committed | uploads in | violations |
|---|---|---|---|
| 16 | 9 of 9 | 100% | 0 |
| 10 | all but the first | 46% to 62% in those | 0 |
| 5 | all but the first two | 6% to 12% in those | 0 |

## Attempts that failed

- Shedding after a round that had no input. A stalled ledger then shed clients too (bug 331). A cold start at 5 Mbit/s lost two rounds with that rule and two without it. A sudden limit lost four and five, in one run each.
- Waiting longer for a reply table in every slow round. One starved worker could then cost a round: a case of `sim.TestAnyOfThreeWorkersMayStarveAfterItWasGivenLogs` failed in 52 of 96 runs.
- Refusing clients above a new share at once, as *busy*, on a congested link. At 5 Mbit/s that lost two rounds after a cold start and four after a sudden limit, against three and three.
- Answering *entered* at once while logs are late, so that clients stay with their gateway. Fewer uploads got into the first round: 60% to 78% in three runs, against 97% and 100% without it. Probably the Answers to the repeats cost more than was saved.
- Waiting for the link without leaving out second copies. Hardly a datagram was dropped, but every copy then crossed the link, and three of 14 rounds aborted.
- Holding second copies back while logs are late. One of five rounds aborted, against none beside it.
- A budget of 128 KiB, with one charge for all of a batch's backups. That left 2 MB of backups in a round, where there are now 0.4 to 1.3.
- The same budget for lookups. Only the last two runs at 16 Mbit/s lacked it, and it saved under 1 MB a round. But lookups are rare and large, so they earn nothing, and one backup could have held up the others for seconds.
- One overdraft in each 0.5 s. At a period of 30 s that is as often as batches leave, so it limited nothing.
- Aiming at a commit after 0.6 periods, as for slow workers. At 10 Mbit/s the share rose to 74%, and five rounds in a row aborted.

## What is still open

- **The share falls only after a round has failed,** and [now acts on the next or the one after](../late-rounds.md). With a third of the bandwidth, the clients still fill the incoming link, and the ledger stalls. `overload.TestBugASuddenShortageOfBandwidthAbortsNoRound` shows that on a model of the links. No test in CI has real narrow links.
- A gateway sees a queue only on its own machine, and only under Linux. Where a switch or a hypervisor holds the queue, fix 7 does nothing.
- **Warming connections has no budget.** `/filler` took 16 MB at the start, and 5 to 7 MB in each of the first rounds after the stall, because connections had been replaced.
- Calls that replace a failed or suspected peer, and the workers' backups for pieces, are outside the new budget. A gateway with a pace gets nothing from fix 1.
- **99% of the clients are back in the seventh round after a limit ends.** The share is back after one or two. But a silent datagram client asks only every 2.25 to 6.25 periods, and asking more often costs an overloaded gateway what it lacks. After a limit of 5 Mbit/s, 74% were back in the fourth round.

## Tests

`intake.TestAFrozenLogSendsItsTailNothingMore`, `gateway.TestBatchesAreRepeatedOnlyWhileThatHelps`, `TestLateLogsAreCongestionOnlyIfTheyFallBehindUnderLoad`, `TestAStormOfHandshakesDoesNotOverflowANarrowLink`, `TestHandshakesOverTLSFollowTheRoomOnACongestedLink`, `TestANarrowLinkDropsNoUploadersOutcome` and `replica.TestACongestedPositionShedsUntilRoundsCommit`.
The second half of fix 4 and fix 5 have no tests of their own.

`TestZonesFail` and `TestHostileClients/tls` failed once, when each test's two networks shared three cores. The first lost a round in both networks, and the second had 15 onions that its generator sent late.
They passed with one network on each set of cores, as CI runs them. The old code was not run on shared cores, so we have not ruled out that the first form of fix 5 added to that loss.
`TestHostileClients/tls` later failed in four runs of four with fix 7, on an overloaded machine. The code without it failed in the same way beside the last of them.

## Cost

While links are congested, a failed gateway's datagram clients can miss that round. For four rounds after congestion, clients send no hedged claims and leave a silent gateway more slowly.
On a congested link new clients connect more slowly, and the lobby is not fair among prefixes. A gateway reads its queue 20 times a second.
Old and new were not timed against each other on wide links. No format changes, and nodes can be upgraded one at a time.
