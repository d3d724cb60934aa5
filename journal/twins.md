# Limits on real time, and their twins in simulated time

**The problem.** Some tests of real processes demand that every client has its reply in every round of 5 s. A correct system misses that when the host withholds processor time, and one such failure refuses a whole change. Dropping the limit would let a real regression pass.

**The decision.** The limit gets a twin in simulated time, with the same numbers. The real test stays in CI with every check of safety, and reports a miss through `effort.TooSlow`. That fails under `.ci/run --timed` and under a plain `go test`. Under `.ci/run`, it only adds "late" to the job's line.

| option | |
|---|---|
| longer periods for the real tests | It changes their timing, and the cluster lane already sets CI's length. |
| excuse a failure when the kernel reports stolen time | A slow disk is not reported, and a real failure at such a moment would be excused too. |
| more cores | It suits a test that needs a known amount of work. It does not help one that forgives no late upload. |
| a twin | Chosen. It has no TLS and no etcd, so a delay that only they cause is found only by `--timed`. |

## The changes under load

These 14 jobs came first, because they forgive nothing for about 1,000 s of each run. `sim.TestNoClientNoticesAChange` has the steps, the period, the rounds and the times of upload of each. It has 90 clients where they have 2,000, and three or four gateways where they have two.

| limit | on a slow host, the real test still demands | the twin demands |
|---|---|---|
| Every round commits, and every client has its reply. | three quarters of all replies, no violation, and an outcome for each accepted onion | all of them |
| A worker has a part in each round of its edition and format. | that it has none in any other round | that it is on each of those rosters |
| `TestChangeNoise` counts the noise of every round. | the right count wherever a position finished, and in a whole round of each edition | the right count in every round, at positions 1 and 2 |

| planted fault | twins that were run, all of which failed |
|---|---|
| The replicas skip an edition's first round. | noise, machines, replica, stolen |
| A restarted replica says that it is ready, and drives no round for four periods. | restart, format |
| A gateway that is told to stop does so at once. | gateway |
| One worker refuses every second roll call. | machines, stolen, format |

**A wrong start.** The first twin killed its gateways and restarted them within 0.1 s, and it passed with a client that never changes gateways. With a second of downtime it failed on correct code, because a real gateway that is told to stop waits for a quiet moment. The simulator now stops a gateway in that way.

The twins passed 124 runs of 124, at four commits up to f6b669a1, which rules out only frequent failures. They take about 45 CPU-seconds.

## Beside a process that takes half of each core

That process had real-time priority, and ran for 10 ms in every 20. Each row is one run, at about 1cb65d21, on three cores unless it says otherwise.

| test | result |
|---|---|
| `TestChangeNoise/tls`, `TestChangeStolen/datagrams`, `TestChangeCertificates/tls` † | passed, with every reply |
| `TestChangeRestart/tls`, `TestChangeGateway/tls`, `TestChangeReplica/datagrams` † | passed, and were late: 89%, 85% and 94% of the replies came |
| `TestChangeMachines/tls` † | **Failed.** New workers each missed a round, which now has its twin. Overload control also shed so many clients that the new gateway had under a third of them, which has none. |
| `TestChangeFormat/datagrams` † | **Failed.** Workers missed rounds, as above. The last two rounds also stalled, so the run ended before 28 accepted onions had outcomes. |
| `TestBrowserConversation`, `TestThreeOperators` | passed |
| `TestCostOfStayingOnline` | passed with no abort. It had two cores in CI, and now has three. |
| `TestNetworkScripts/bench`, race build, five cores | passed. It had four in CI, and now has five. |
| `TestABigDeskOnARealCluster`, five cores | **Failed.** The first contact of 500 sources may take 60 rounds. It takes 32 at full speed, in which the desk uses 2.1 s of processor time in each 4 s. |
| `TestNoGrowth/datagrams` | **Failed.** No round of 1 s committed. |
| `TestAnUpgradeLosesNothing` | **Failed.** The desk did not show its texts within the test's patience, and we ended the run after eight minutes. |

† Other tests shared these cores by mistake during some or all of these runs, so they had less than half.

The last three wait for many rounds, so we expect them to outlast a short shortage. They have no twin. Neither have `TestChangeCertificates` and `TestCertificatesRenewWithoutCopying`, since the simulator has no TLS.

Two of the seven tests that [failed at half speed before](dependable-ci.md#not-done) were not run again: `TestNetworkScripts/answers` and `TestGatewaysThatAreALittleShortStillCarryManyUploads`. Nor was the rest of the cluster lane. The tests of floods in `test/e2e` forgive no late upload either, and should get twins next.

## A twin that was not adopted

[A twin](trials/big-desk-twin.patch) of the first contact in `TestABigDeskOnARealCluster` has its 500 sources, its period and its limit of 60 rounds. It needed 13 rounds in one run, and 42 CPU-seconds.
Real processes need 32 rounds, presumably because they spend the others computing, which a fake clock does not count. So the twin would pass a desk that had become several times slower, and it is not as strict. The real test is unchanged.
