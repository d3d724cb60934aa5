# Shedding clients only after a shortfall

The code was added in 10c84da7.

This replaces the estimate of [the share](overload-share.md). The code is in `gateway/estimate.go` and `gateway/report.go`. **The goodput's targets are still missed.**

## The problem

The old estimate took any wait of a twentieth of a period for an overload, although an upload that waits is normally still served in time. So [a passing shortage cost later rounds](version-6-at-full-size.md) up to 42%.
It also took each backlog for a sign that less time was usable, and spun for a fifth of every period to count its cores.

## The design

| what a gateway sees | what it does |
|---|---|
| A round without queues | It learns what a client costs, from its processor time and the uploads that it counted. |
| Uploads wait, and a probe finds under 1.5 times its need | It announces the share 254. No draw is above that any more, so nobody is left out, but clients stop their hedged claims and are slow to dial. |
| Uploads wait for a third of their time and until the deadline, and a probe finds no more cores than it got meanwhile | It sheds clients, down to the number that takes 80% of those cores, and 15% fewer while queues last. |
| While it sheds, three probes of 200 ms find 1.5 times those cores | The share grows with them, before the next uploads. |

The floor, which a flood cannot move, is unchanged. The code is no shorter than the old.

## What was tried

Each row is one run of the deepening overload, with 24,000 clients, and includes the rows above it. The same work cost between 0.5 and 0.9 s in different runs, because of other loads on the machine. **So differences of ten points between rows mean little.**

| change | uploads in at 1, 2/3 and 1/3 of the need | slowest outcome, periods |
|---|---|---|
| The old estimate | 73%, 25%, 6% | 4.6 |
| Only counting: ask for 80% of the uploads that the bad round took | about 64% at 1, and under 3% at 1/3 | 5 or more |
| The cost of a calm round's whole period; twice the expected time in Answers | 53%, 47%, 4% | 3.5 or more |
| The share 254; fewer repeats from other gateways are dropped; later cuts for debts | 60%, 26%, 3% | 5.2 or more |
| Left-out clients claim only in the first half of a round | 49%, 21%, 3% | about 3 |
| One constant cut for debts, in place of deeper ones in each round | **100%, 51%, 17%** | 3.8 or more |

The last run was lucky: its two free rounds cost 0.81 and 0.61 s, so its need was overstated. The run before it, and one more, failed near their ends, when other work made the disk take seconds for a sync and rounds aborted. From the last row on, the nodes' folders were in memory.

- **Counting alone was our first design, and is wrong.** A gateway also takes the repeats of uploads that wait elsewhere, and so counted 9,320 of its 8,000 clients. And uploads are not what binds. At 2/3, 93% got into the first round, but their outcomes then ran into the next one's uploads, and every client claimed.
- **Answers wait before requests do,** since reading an upload costs less than answering it. The readers' lag showed a shortage only after two fifths of the upload time.
- **A deep cut costs six rounds,** because silent clients hear of a rise slowly. That is why the deeper cuts for debts lost.
- **Claims displaced uploads.** A longer expected time had moved them into the upload time. Moving them out took about two periods off the slowest outcome in that run, but later runs did not confirm it.
- **A ceiling like TCP's threshold** did not settle in the model. Weighing the processor time of the upload half did.
- **TLS clients could stay congested for good.** A connection with two messages went to the second queue, which does not count as lag. In one run the gateways saw no queue while they took a tenth of the uploads or less for 30 rounds, and the checker found 332 unconfirmed denials. An overloaded gateway now reads a connection's messages together, and drops its stale requests for keys.
- **At a tenth of the need the reporter ran periods late,** so that all its looks fell within one turn on a core. It measured 0.96 cores and ended the overload. That run failed with 1,921 unconfirmed denials. It now measures from the last deadline in that case, and a gateway goes on proving denials for four reports after it was starved.

## The final runs

Each had three cores to itself, on a machine whose other cores were busy. A is c867c3b9. B is 6b9bf643, which also limits the first cut, because in A one slow round took the uploads down to 20%. In B they fell to 74%.

| test | runs | margin |
|---|---|---|
| two thirds, only TLS | A passed twice, and B four times. | Every board was read within 1.4 periods, and every outcome came within 4.6. The test allows 26. |
| two thirds, mixed | A and B passed. | 1.6 and 6.6 periods, of 26. |
| one slow round | A and B passed. | 99% or more got into every judged round, where 80% is demanded. Work that became over half as costly again after the need was measured would probably fail it. |
| 1.14 | A draft and B passed. | Every upload got in, where a third is demanded. |
| deepening | A passed, with 52%, 34% and 7%, and 5.8 periods. B passed, with 68%, 40% and 8%, and 7.5 periods, which is slower than the old code. | Everybody was back two rounds before the limit. |
| a tenth | A and B passed. | Accepted onions had their replies within 6.2 periods, of 36. Other outcomes missing at the end: 165 and 45. |
| a tenth, and then plenty | A draft passed. | Everybody was back in the seventh of 14 rounds. |

## Why the targets are missed

- **At a third, silent clients and the gateway's own work take about four fifths of the time.** Of 60 ms in a period, their requests for keys took about 27, and polls, boards, the scheduler and being paused about 22.
- **Waiting for a shortfall costs a second bad round,** since the clients of the first have their keys by then. Telling both rounds' clients their outcomes takes four to eight periods. An earlier cut would shorten that, and would make passing shortages cost uploads again.
- **With only TLS clients, next to no upload gets in for about five rounds after the fall.** A connection's messages are served in order, and a client that is left out costs more than one that is served.

The runs of 2,000,000 and 5,000,000 clients were not repeated for this page.

## Tests that were replaced

| before | now |
|---|---|
| `TestBugGoodputStaysFlatUnderOverload` | `TestADeepeningOverloadLosesNothingAndEnds` has its workload and its checks. The targets were an expected failure, and are now `BenchmarkGoodputUnderOverload`, because a machine that becomes quieter after the need is measured would meet them. |
| `TestBugADeepOverloadDelaysNoBoardAndNoOutcome/boards` | It also counts a board that is over a period late. One lucky connection could otherwise have made it pass. |
| `TestASlowGatewayAsksForFewerClientsAtOnceAndRecovers` | The first cut must come at the deadline, and no longer at the first wait. A second one must still come during the uploads. |
| the other tests in `load_test.go` and `estimate_test.go` | They keep their limits, and cause the overload by a queue that lasts until the deadline. |

`TestAShortageThatPassesLeavesNobodyOut` and `TestAGatewayWithLittleToSpareSaysSoAndLetsEverybodyIn` are new.
