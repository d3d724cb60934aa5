# A hundred machines in each position

## The problem

[By calculation](bytes-after-the-deadline.md#calls-calculated), 100 machines a position made 360,000 calls a round over 207,000 connections. The aim was 200,000 calls. `workloads/wide.toml` runs such a network as 415 processes, and measured 354,000.

## What each change gains

The counts are from `TestCallsOfACalmRound` in the simulator, with `-machines 30`, once at each commit. Each row adds to those above it.

| change | commit | calls | its gain | its cost |
|---|---|---|---|---|
| none | 85332fdc | 89,755 | | |
| Replicas ping every 200 ms only from 1 s before the deadline until no call for a piece is open, and otherwise every second. Backup workers stop watching then too. | 14c17542 | 58,668 | 31,087 | Before that, replicas find a silent worker up to 0.8 s later. After it, callers find one up to 1.5 s later. |
| Replicas take turns to be polled while all is well. | 79d253bd | 44,453 | 14,215 | A silent replica is noticed up to 1.5 s later. |
| A board fills ten pages, or one for each 100,000 of the capacity. | 0cf50d86 | 43,639 | 814, and 9,000 at 100 | Pages are larger. |
| Pinged workers are still surveyed, and an overdue link test brings the full rate. See below. | 29952594 | 45,003 | −1,364 | |
| A gateway tests 32 of its working links in a round. | 9f273399 | the same | about 10,000 at 100, below | With 100 workers, a broken link is named up to three rounds later. |

Whether a call is open shows on the link anyway, and it decides only how long the pings last. No step's timing goes into a worker's health.

A worker also connects to only a few workers of another position that has over 32. By calculation that leaves about 95,000 connections.
We kept both connections inside a position. If pings had to dial, a moment without bulletins would cause n² handshakes.
We did not build long polls, which would spoil the poll's reading of the clock, or ask fewer replicas for a record.

## Real processes

`wide.toml --rounds 2 --tables 0` ran on 32 AMD EPYC cores with `GOMAXPROCS=2`. The first two rows alternated, and so did the last two. Every round with clients committed, with every upload and no violation.

| commit | calls a round | handshakes a round | CPU-seconds a round | GB | slowest measured round, s |
|---|---|---|---|---|---|
| 85332fdc | 351,428, 354,406, 353,817 | 0, 0, 0 | 295, 268, 254 | 41 | 1.82, 1.05, 0.90 |
| 29952594 | 205,381, 200,817, 203,696 | 0, 0, 0 | 215, 193, 193 | 33 | 1.93, 0.93, 1.00 |
| 29952594 | 211,004, 200,773, 202,001 | 16.5, 0, 0 | 245, 193, 209 | 33 | 1.90, 0.92, 1.15 |
| 9f273399, before a rebase | **190,836, 194,149, 191,791** | 0, 0.5, 0 | 182, 193, 214 | 33 | 0.82, 1.03, 1.11 |

The host was short of processors in the run with 16.5 handshakes. We did not trace the single one in the last row. That row also has other changes of the same hour.

**On six cores it commits nothing,** before or after: 1,020,813 calls and 91,745 handshakes a round, and then 534,079 and 40,374. A calm round needs more than six cores have. Both runs had violations, and the second shared its cores with tests.
In a profile of a third start, handshakes were the largest cost after 80 s. A node waited only 0.5 s for each dial before it began another, so it now waits for as long as dials take. We did not time that by itself.

## What failed

- We first ended all monitoring with the last open call. `TestAWorkerThatCannotCallSaysSoWithinThreeSeconds` then needed over 10 s, between rounds.
- At one ping a second, the first bulletin with news came after `Start`, and every worker pinged all its peers. The survey now begins 0.5 s sooner. Neither test was changed.
- `TestHostileReadersCannotStarveADesk` in the simulator wanted exactly one call for each page. It now wants exactly one for each page that has a part. The wiretap expects seven bytes of vitals, not six.

## 330 machines a position (calculated)

The simulator ran 12, 30 and 100 machines. At 100 it counted 182,621 calls, before the last two changes. We did not run 330.
The test's bound of 6n² + 1,300n + 4,000 gives 1,090,000 calls, or 1,100 for each machine. Link tests take 0.66 MB a round on each machine, at any size. Records took 72 MB at 100 and grow with n², so 15 replicas would move about 780 MB.
[The bytes of onions](bytes-after-the-deadline.md#330-machines-a-position-calculated) allow 100,000,000 clients.

**One limit remains, found by reading.** A worker spaces its pings by 15 ms for each peer that it waits for, even those that it does not ping. So it pings another position every 0.45 s at 30 machines, 1.5 s at 100 and 5 s at 330.
Counting only the peers that it pings would find those failures sooner, for about 10,000 more calls at 100.
That does delay failover, since no bulletin covers another position. The first ping leaves 0.5 to 1.5 intervals into a silence. Compared with 200 ms, a caller suspects the peer on average 0.25 s later at 30 machines, and 1.3 s later at 100 (2 s at most).
We left it. The set of pinged peers changes whenever a finding lapses, so it is no simple count, and the extra calls would take a round past 200,000.

## The operator's commands

Position 1 ran alone, as 205 processes on six cores. The silent zone was paused.

| s | all answer | a zone is silent |
|---|---|---|
| `status` | 0.30, 0.36 | 2.21, 2.26 |
| `doctor` | 0.49 | 10.21 |
| `operator show` | 0.18 | 0.18 |

Silent nodes cost one timeout in all, so we changed nothing. The commands that publish were not timed.

## The workloads with failing zones

They ran at 29952594 with `--tables 0` and `GOMAXPROCS=2`, on cores of their own. None had a violation. The test bed's power losses drop no unsynced write.

| workload | cores | result |
|---|---|---|
| `zones` | 6 | **Failed: 98.63% of round 9's uploads got in.** All 11 rounds committed, the calm one in 1.04 s, those with a failure in 3.21, 5.34 and 6.49 s, and the others in 1.03 to 1.57 s. |
| `zones`, again to keep its record | 6 | **Failed alike, with 98.60%.** The rounds with a failure took 3.88, 5.68 and 6.42 s. |
| `empty` | 6 | All four measured rounds committed, within 0.73 s, with 36,567 calls and no handshake. |
| `zone-p1-block`, `zone-p3-block`, `zone-p3-striped` | 2 each | All nine rounds committed, with every upload, within 1.85, 0.89 and 1.62 s. |
| `zone-disks-replies` | 2 | All 34 rounds committed, and no reply was lost. 92.0% got into the round for which all gateways were down. |
| `cold-start-5` | 2 | All 20 rounds committed, with every upload. |
| `all-restart` | 2 | After each power cut one round aborted, and the next committed. |

**Why round 9 failed.** Zone 2 had returned, but most of its clients were still at zone 1, which had 57,000 when it failed. Their onions named zone 1's shards, and 70% of them turned to zone 0.
Each gateway there got about 4,850 for each of those shards, and had room for 4,688, on arrival and by the draw. Another 2,344 places were kept for connections, and stayed empty.

**A change to admission failed.** We let each draw take half of what connections had left in a shard ("gateway: let the draw use the room that connections leave in a shard"), and took that out again.
`TestAFloodThatNamesOneShardFitsItsLogsAndDisplacesNobody` failed, since a flood could then take room from Tor users. The change also lacked the round's lock. We stopped its run of `zones` before the first round.

## Spreading a failed zone's clients

**The cause.** A client's order takes three zones in turn, so half of all clients go round them as 0, 2, 1. The workload fails the zones in that order, which gathered that half at zone 1, and then sent it all to zone 0.
Few had gone home. By reading, a client that needs a third datagram is wary for four periods, and tries home only one or two periods after that. We did not change that rule, which protects narrow links.

**The fix.** When a gateway away from home first serves a round, the client tosses a coin for its direction. Zones take turns either way, and a search never turns round, so it still reaches every gateway.
The coin depends on the client's seed and the round, and is tossed for idle onions too. No message is added.

`TestAZonesClientsSpreadEvenlyAfterEarlierFailures` plays the workload's three failures to 900 clients, on a fake clock. It counts where zone 1's clients upload in round 9. A zone has room for 375 of them.

| to zone 0, and to zone 2 | before | after |
|---|---|---|
| by datagram | 467, 195 | 309, 283 |
| over TLS | 306, 167 | 239, 234 |

Its first draft counted where clients were at the round's end, and showed 401 and 283 after the fix. That included 92 clients that had simply gone home, and named their home's shard.

We considered two other rules, and built neither. A random order of zones would let two tries in three go to one zone. Always trying home first would send every such client to a gateway that may still be dead.

**The quotas, calculated.** Take a capacity of 2,500,000, with 2,000,000 clients, 90 gateways and 30 shards. A gateway's quota is 41,667. For another machine's shard it has 1,399 places on arrival, and as many by the draw.

| the failed zone had | a survivor gets, for each of its shards | of 2,798 |
|---|--:|---|
| a third of the clients | 1,111 | fits, with no draw |
| half, after one earlier failure | 1,667 | fits |
| three quarters, after two, if nobody went home | 2,500 | fits |
| five sixths, with the old order, at the fuller zone | 4,444 | does not fit |

With three equal zones of any size, the survivors have room for two thirds of the capacity. So the third row fits up to 89% of the capacity. While a gateway is drained, clients keep one direction, so that it stays last.
