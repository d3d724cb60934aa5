# Making CI dependable

**The problem.** Six of eight changes in a row failed CI. Three causes were traced: a race in a ledger test's set-up, a full disk, and [one card in 113,000](bugs/bug-415-a-valid-card-is-refused.md) that the parser refused. A property test also failed for one seed in 46, and each run drew a new seed. A run took 25 to 30 minutes on 32 cores, and race builds took half of its processor time.

| change | why | what it costs |
|---|---|---|
| A run's temporary files go with it, and it fails at once without 20 GB free. | A killed run left 3.3 GB. | Nothing. |
| A property test's seed is a hash of its package's source. | One commit could both pass and fail. | A change to an imported package meets only old cases, until `.ci/explore` runs. |
| `.ci/new` repeats the tests that a change adds or alters. | A test that fails one run in 20 refuses unrelated changes. | Minutes for each change. It does not follow a changed fixture to its users. |
| The simulator's lane is limited by processor time. | At idle priority, a sound job could reach the wall clock's limit. | A hang takes an hour to fail. |
| The 29 longest stories have the race detector only in `.ci/explore`. | They were listed at about 7,000 CPU-seconds. | [A race that shows only in them can pass CI.](changed-tests-reviewed.md) |
| The race builds of packages on fake clocks run at idle priority, and the cluster lane has 26 cores of 32, where it had 23. | That lane uses a third of what it reserves. | The unit lane ends last. |

These went in together, so we have no gain for each by itself.

Three later changes:

- The unit lane ended about 200 s after the cluster lane, while the lane at idle priority had been empty for 360 s. So more jobs that need no real time now run at idle priority, among them `.ci/deploy` and the messenger's plain tests. Those that were logged had held the unit lane's six cores for about 3,500 job-seconds.
- `.ci/explore` began with the 29 long stories, so a short run reached no new seed. Now schedules, properties and fuzzing take turns in short jobs, and the stories come last.
- A test on a fake clock has new keys and a new order of goroutines in each run, and [seeding does not cure that](chance-failures.md#seeding-cryptorand-does-not-give-a-commit-one-verdict). So `.ci/explore` also repeats such tests, picked at random, for ten seconds each.

Two changes came from failures that nobody could read or explain:

- A failed job prints its own assertions first, without the nodes' logs, and the run's last lines repeat them. Before, the nodes' logs filled the excerpt.
- Tests with real stores on a fake clock have [a file system of their own](bugs/bug-837-the-disk-stalls-for-minutes.md), and the disk's counters are recorded.

## Not done

- Only [some limits on real time](twins.md) have a twin in simulated time. The simulator's [budgets](simulated-budgets.md) make twins of the overload tests possible.
- The whole cluster lane has not been run beside a process that takes half of each core. At 6c501405, seven of 15 jobs failed there, with no wrong result: `TestCostOfStayingOnline`, `TestChangeNoise`, `TestGatewaysThatAreALittleShortStillCarryManyUploads`, `TestNetworkScripts/answers`, `TestChangeGateway/tls`, `TestABigDeskOnARealCluster` and the race build of `TestNetworkScripts/bench`. [Five of them have been run again](twins.md#beside-a-process-that-takes-half-of-each-core), and one of those still fails.
- The ledger's tests are still on the real clock. A fake one needs two replaceable globals in the product, and a write to a private variable of etcd's client. None of 119 such tests failed at half speed.
- `go test ./...` from a cold cache on two cores took 6 min 37 s at 224d0de0, in one run on a busy machine, where the goal is five minutes. It used 705 CPU-seconds. The tests themselves ran for 209 s in all, so most of that is compiling, vetting and linking.

## Whole runs

| commit | result |
|---|---|
| 98555bc6 | **Failed** 2 of 4,682 jobs, in 1,486 s on 32 cores, with a little other work beside it. `TestCutDeposesLeader` failed because the test bed no longer gave it proxies. `TestChangeFormat/tls` found [a healthy worker left out](slow-machines.md#a-wrong-guess-among-three-workers). Both causes were fixed, and neither test changed. |
| 5f3a7778 | **Failed** 1 job, in 1,510 s on 32 cores, with nothing beside it. In `TestNetworkScripts/tip`, the host withheld 25% of the processor time, rounds of 1 s kept aborting, and the tip gave up and said so. |
| 0ce5007a | **Failed** 1 job, in 1,517 s on 32 cores. That was [bug 501](bugs/bug-501-a-new-board-waits-for-two-old-ones.md), which one story in 200 showed. |
| 8df19bba | **Failed** in staticcheck after 80 s, for a test's helper that nothing used. |
| e5f82d40 | **Failed** 11 jobs, in 1,606 s on 26 cores, with other work on the machine's other six. Four met one data race in the gateway, which 21050426 fixes. Seven met a missing translation, an undocumented key or an outdated list of commands. No limit on time was missed. The cluster, sim and unit lanes took 1,499, 1,501 and 1,566 s. |
| 2980ad08 | **Failed** 1 of 4,857 jobs, in 1,430 s on 32 cores, by [bug 504](bugs/bug-504-a-discarded-knock-is-counted.md). |
| d174cfe7 | Passed with `--timed`: 4,869 jobs in 1,463 s on 32 cores. |
| d174cfe7 | **Failed** 1 job, in 1,349 s on 32 cores, without `--timed`. The host was not slow. That was [bug 600](bugs/bug-600-a-busy-connection-counts-as-silent.md). |
| 36b0a333 | Passed: 4,988 jobs in 1,502 s on 26 cores, with other work on the machine's other six. |
| 358ee502 | Passed: 5,005 jobs in 1,228 s on 32 cores, alone. |
| e71e5139 | Void, on 24 cores. The unit and simulator lanes passed. The cluster lane then stalled, and we stopped the run. We had read its pipe of free processors by mistake, and the next row's test must have hung too. |
| dcfcf752 | **Failed** on 32 cores, in one job. `TestNodeSaysWhyItCannotStart` planted a board in a format that no release wrote, whose check had been deleted, so its node started and the test hung. It now plants the format of 4cd39cd. |
| f243f780 | **Failed** 1 job, on 32 cores, alone. That was [bug 832](bugs/bug-832-two-sources-with-one-short-id.md). |
| f243f780 | **Failed** 1 of 5,084 jobs, in 1,269 s on 32 cores. That was [bug 833](bugs/bug-833-the-table-test-reads-an-unconfirmed-block.md). |
| 358ee502 | **Failed** 3 jobs, on 24 cores, with other work on the machine. One was [bug 834](bugs/bug-834-a-long-wait-after-lost-claims.md), and two were [bug 837](bugs/bug-837-the-disk-stalls-for-minutes.md). |
| 8c6073fa | **Failed** 5 of its first 2,849 jobs, on 12 cores beside other work. We stopped it after 38 minutes, since the code had moved on. In two, the known issues lacked two new expected failures. Three were [bug 899](bugs/bug-899-removing-crashed-a-vault.md). |
| 9dc7ef3f | Passed twice with `--timed`, on 2027-01-10: 5,330 jobs on 32 cores, in 1,344 s and 1,361 s. We kept only the first run's log. |
| ad6f0d5a | **Failed** 7 jobs, in 1,642 s on 26 cores, with other work on the machine. Three met links to a page that was not yet committed. In two, the client's model reordered outcomes where no link would. One was a data race in a new test, and one a browser test that failed by chance. |
| dbc2d124 | Passed with `--timed`: 5,374 jobs in 1,304 s on 32 cores. |
| a779d670 | Passed twice: 5,374 jobs in 1,285 s with `--timed`, and again in 1,311 s. |
| de5b2a9a | **Failed** 2 of its first 30 jobs, on 14 cores that other work shared, and we stopped it. One was an overload test that starved before its overload began. The other, `go test ./...`, found a broken rule of imports, two unlisted expected failures, and a request in a test that was now under the limit. |
| 76a4e4f9 | **Failed** 9 of its first 3,300 jobs, on 22 cores that other work shared, and we stopped it after 30 minutes. Eight were tests of real processes that starved. We reran five of those on quieter cores, and they passed. In the ninth, another run of the same test held its fixed addresses. |
| a19aaad7 | **Failed** 1 of 5,586 jobs, on 32 cores, alone: the list of allowed skips did not cover a new test's subtests. We stopped its last job, a new story that takes many minutes with the race detector, and listed that with the other long stories. |
| 2d955f24 | **Failed** 1 of its first 1,484 jobs, on 32 cores, alone, and we stopped it. That was [bug 1290](bugs/bug-1290-a-starved-gateway-never-recovers.md). |

An idle network with rounds of 1 s takes about 1.8 cores, with or without the workers' probe, and that job had three. It now has six, as do the scripts `answers` and `files`, which use the same period. An independent reviewer, a model, found no assertion in them that limits speed. On six cores, `tip` passed one run beside a process that took half of each, with four aborted rounds.
