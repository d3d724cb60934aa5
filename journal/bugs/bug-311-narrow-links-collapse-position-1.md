# Bug 311: narrow links made position 1 collapse

**Open in part.** Links that are a little short now carry most rounds, and links that are far short shed clients. But the first rounds of a shortage abort, and a sudden deep one stalls the ledger.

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

## Fix

1. Without a pace, outcomes wait while the sockets have 128 KiB unsent. Second copies are left out if the link is still busy a third of a period after the deadline (`gateway/unsent.go`).
2. A gateway whose logs confirm late ignores datagram uploads for other gateways' shards, as one that is short of processor time already did.
3. Backups of appends have a budget in bytes: a tenth of what was answered in time (`rpc/repeats.go`). A backup that answers in time is refunded, so one hung log is still bypassed.
4. A frozen log sends nothing more. While logs are late, a batch that meets a closed log after the deadline tries no other.
5. In a slow round, replicas waited up to a sixth of a period longer before they asked a third worker. **This was undone,** because one starved worker could then cost a round.
   One case of `sim.TestAnyOfThreeWorkersMayStarveAfterItWasGivenLogs` failed in 52 of 96 runs with it, and in none of 40 without it. All results below but one include it.
6. A gateway reports congestion if over an eighth of its onions were confirmed late. That sheds nobody, but clients repeat less. If a round then aborts, the replicas shed at once, and aim at a commit before the next uploads begin.

## Results

Each row is one run, on two to four cores of a busy machine. Rounds at 16 Mbit/s vary by a second from run to run, so small differences mean nothing.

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
| 16 | the present code, which lacks fix 5, with that fault, on eight cores | 8 of 9 | 79% | 0 |
| 10 | all, for 17 rounds | all but the first | 45% to 65% | 0 |
| 5 | all, from round 2 to round 17 | 5 of 16, with the last four | 11% in those four | 14, all *full* |
| 5 | all, from a cold start, for 13 rounds | none | none | 0 |

Two changes came after the earlier runs at 16 Mbit/s and the cold start: the rarer overdrafts and the earlier commit, both under the failed attempts.
After the limits of 10 and 5 Mbit/s ended, 99% were back in the sixth and the seventh round. Memory, open files and goroutines were not measured.

## Attempts that failed

- Answering *entered* at once while logs are late, so that clients stay with their gateway. Fewer uploads got into the first round: 60% to 78% in three runs, against 97% and 100% without it. Probably the Answers to the repeats cost more than was saved.
- Waiting for the link without leaving out second copies. Hardly a datagram was dropped, but every copy then crossed the link, and three of 14 rounds aborted.
- Holding second copies back while logs are late. One of five rounds aborted, against none beside it.
- A budget of 128 KiB, with one charge for all of a batch's backups. That left 2 MB of backups in a round, where there are now 0.4 to 1.3.
- The same budget for lookups. Only the last two runs at 16 Mbit/s lacked it, and it saved under 1 MB a round. But lookups are rare and large, so they earn nothing, and one backup could have held up the others for seconds.
- One overdraft in each 0.5 s. At a period of 30 s that is as often as batches leave, so it limited nothing.
- Aiming at a commit after 0.6 periods, as for slow workers. At 10 Mbit/s the share rose to 74%, and five rounds in a row aborted.

## What is still open

- **The share falls only after a round has aborted,** and acts two rounds later. `replica.TestBugASuddenShortageOfBandwidthAbortsNoRound` shows that on a model of the links. No test in CI has real narrow links.
- **At 5 Mbit/s the calls are no longer what fills the links.** In stalled rounds they were 1 MB of 19. TCP retransmitted 1,000 to 3,800 segments a period, so the ledger stalled, and the share travels over TCP too. We did not count the other bytes, and suspect immediate Answers and the handshakes of clients that fall back to TLS.
  The next step is to count bytes by port. Then let a gateway whose `unsent` stays high take fewer handshakes and lower its own share, as a starved one does.
- **Warming connections has no budget.** `/filler` took 16 MB at the start, and 5 to 7 MB in each of the first rounds after the stall, because connections had been replaced.
- Calls that replace a failed or suspected peer, and the workers' backups for pieces, are outside the new budget. A gateway with a pace gets nothing from fix 1.
- Silent clients take four rounds or more to hear that the share has risen.

## Tests

`intake.TestAFrozenLogSendsItsTailNothingMore`, `gateway.TestBatchesAreRepeatedOnlyWhileThatHelps`, `TestLateLogsAreCongestionOnlyUnderLoad`, `TestANarrowLinkDropsNoUploadersOutcome` and `replica.TestACongestedPositionShedsUntilRoundsCommit`.
The second half of fix 4 has no test of its own.

`TestZonesFail` and `TestHostileClients/tls` failed once, when each test's two networks shared three cores. The first lost a round in both networks, and the second had 15 onions that its generator sent late.
They passed with one network on each set of cores, as CI runs them. The old code was not run on shared cores, so we have not ruled out that fix 5 added to that loss.

## Cost

While logs are late under load, a failed gateway's datagram clients can miss that round. For four rounds after congestion, clients send no hedged claims and leave a silent gateway more slowly.
Old and new were not timed against each other on wide links. No format changes, and nodes can be upgraded one at a time.
