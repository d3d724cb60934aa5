# A test suite that a newcomer can run, and CI that can be trusted

**The problem.** At a4e442c, `go test ./...` took 11 to 12 minutes on five idle machines of two cores, and failed on all five. On busy cores it took 18 minutes, and four more tests
failed from overload. `.ci/run` took 27 minutes on 32 cores, and failed about one run in five. [The last section](#where-each-old-invocation-went) says where everything that it ran has gone.

## Three sizes of run

| option | result |
|---|---|
| Only move the networks of processes behind the tag `cluster` (4e3d3ea) | Not enough. The rest still took over 900 CPU-seconds: 156 in the messenger, 76 each in `test/privacy` and `test/observer`, and about 30 for each simulated long stall. |
| Make the simulator cheaper | Not tried beyond a profile, which was flat: idle nodes poll each other, and no function dominates. |
| A flag for each large count | Rejected without a trial. `go test ./...` refuses a flag that one package lacks, and CI would have to know every flag. |
| **A second tag, `full`** | A first cut left 397 CPU-seconds of tests, and a second about 255 s. A test has a quick size or is skipped, and CI runs it at its old size. |

A plain run keeps one network of real processes, which delivers a message, loses a machine of each position, and delivers another. It sends again in later rounds, as a messenger does, so it does not depend on speed.

Each of these runs used a fresh clone, an empty build cache and two cores. The clone, the cache and the temporary files were on a 30 GB disk with 2 GB free, and the time zone was UTC+13:45.
Other work kept the machine's other 30 cores busy. Modules were already downloaded.

| tree | other load on the two cores | time | result |
|---|---|---|---|
| just before 14ecf9f | none | 4 min 26 s | passed; the disk had 514 MB free at its fullest |
| 14ecf9f | two busy loops | 8 min 49 s | passed |
| 1966cdd, with the new gateway | none | 4 min 26 s | failed, on a new defect in the session (fixed by 5d0d417) and on a new test that called `synctest.Test` |
| with both fixed | none | 4 min 27 s | passed; 444 MB free at the fullest |

Compiling takes over a third of the time.

## CI

Every test binary and program is built once, with and without the race detector. Each test is then a process of its own, because under the race detector a fake clock uses only one core.
Tests are found from the source, and `.ci/jobs.txt` only orders them. When one lane has nothing left to start, the other gets its processors.

Cluster tests mostly wait for rounds, so we guessed that several could share a core. That was wrong. With seven tests on four cores the load average reached 480, and three of the first five failed,
two of them without completing a round. A network with a period of a few seconds uses over a core: `TestBothTransportsUnderLossAndFlood` took 111 CPU-seconds in 86 s.

So each gets processors of its own, and leaves about half of their time unused. By our estimate two lanes alone would then take nearly 15 minutes. The simulator is a third of the work and cares nothing for speed,
so it has a third lane at idle priority, on every processor. Three cluster tests passed on four cores with one job of that lane beside them. In the same run, three scripts that shared those cores under the race detector overloaded them,
and one failed because its uploads were late. Each script is now a job of its own. We ran the lanes only in parts, on two or four cores, so most durations in `.ci/jobs.txt` are estimates.

The simulator's schedules now run one after another on one processor, because `cryptotest.SetGlobalRandom`, which seeds the gateways, applies to the whole process. Replicas and clients have seeded streams of their own.
Map order, `select` and `maphash` are still random, so a seed does not give exactly the same run each time.

## Three failures and their causes

**"Disk nearly full" with 23 GB free.** The rule was a tenth of the whole disk. A node now compares its free space with a reserve: 256 MiB, plus four of the largest rounds that it could have to store.
We did not use the doctor's estimate of a node's greatest size. It is 2 GiB for a ledger that stays near 23 MB, and comparing with it would mean walking the data folder for each report.

**`TestALineWaitsOutAStall/over_TLS/restarted`: the test was at fault.** It failed in 2 runs of 400, each time by one extra Poll at the instant of a new connection. A dial that a hold has delayed
starts at the same fake instant at which the line asks for its next keys. The test's handshake took no time, so the scheduler decided whether the second Poll was needed. With two *idle* lines it failed too, in 2 runs of 1,200,
so the difference did not depend on talking. A read now takes a millisecond, as it already did by datagram, and the test passed 2,000 runs of 2,000. It still demands exactly equal traffic.

**The unanswered claim in `sim.TestFloodSchedules` was never sent.** Seed 202246826784 failed in 4 runs of 18, and 819392393674 in 7. We first guessed that the flood had used up the gateway's budget for claims, but no claim was dropped there.
The victim was always a TLS client, and its frames ended with a refusal:

1. An outage of position 1 raised its count of failed dials to between 6 and 10.
2. Only an Accepted or an Outcome reset that count. Its uploads were all late or refused, so the count survived a minute on a healthy connection.
3. Its backup gateway refused it as full, so it hung up in order to go home. The session treated that as one more failure, and paused for 4 to 15 s.
4. A waiting upload shortens the pause, but a waiting claim does not.

In 16 runs that printed each pause, all 6 failures had a pause that outlasted the claim's 5 s. A connection that has worked must reset the backoff, and a hang-up that the client chose must not count as a failure.
The session has since been rewritten. With it, those two seeds and 202246826332 each passed 5 runs of 5.

## Where each old invocation went

"Unit" and "cluster" are lanes of `.ci/run`, and "unit" here includes the lane "sim". All are built with the tag `full`.

| the old `.ci/run` | now |
|---|---|
| `gofmt`, `go mod tidy -diff`, `go vet`, `staticcheck`, `go -C audit vet`, the generated assembly | The static checks. `go vet` and `staticcheck` also see the tagged files. |
| `.ci/deploy`, `go -C audit test` | Unit, unchanged. |
| `DEADDROP_SLOW=1 go test ./...`: tests without a network | Unit, at their old sizes. A plain `go test ./...` runs there too. |
| the same: `test/e2e`, `adversary`, `flood`, `monitoring`, the links of `test/privacy`, the chain of `test/conformance`, `lab/fault`, `lab/fleet`, `doctor.TestRunningNetwork`, two browser tests, `TestAPlainRunFailsWithoutNoise` | Cluster, unchanged. |
| the same: `TestScripts/dev` and `/bench`; `TestThreeOperators` | Cluster: `TestNetworkScripts` and `TestThreeOperators`. The comparison with the guide is `TestTheOperatorsScriptFollowsTheGuide`, in unit. |
| the same: the short forms of `TestMachinesFail` and `TestDisasters` | Cluster: `TestFaultsInShortRounds`, with the same workloads. The check that a power loss is listed as not run is left to `TestMachinesFail`. |
| the same: the short forms of `TestHostileClients`, `TestChangeNoise` and `TestBothTransportsUnderLossAndFlood` | Replaced by their long forms, which have more clients and longer rounds, make every assertion of the short ones, and also demand that every round commits. CI did not run the long form of the last. |
| `-race`: tests without a network | Unit, at their old sizes, with 12, 6 and 4 of the simulator's seeds and every seed that has failed. |
| `-race`: `test/commands`, whose nodes had the detector | Cluster: `TestNetworkScripts/dev`, `/bench` and `TestThreeOperators` in the race build. The other scripts are in unit. |
| `-race`: the other tests with networks, and `test/flood`; their servers did not have the detector | **Replaced** by `TestFaultsInShortRounds` in the race build, in which the servers, the load and the proxies have it. The code of those tests themselves no longer runs under the detector. |
| the two runs with `GODEBUG=cpu.avx…=off` | Unit, unchanged. |
| `test/sim -schedules 300`, with new seeds | Unit: 300, 150 and 100 committed seeds, and every seed that has failed, in the lane "sim" and with `GOMAXPROCS=1`. New seeds, on two, are in `.ci/explore`. |
| `lab/bench -long`, with and without `-tls`: `MachinesFail`, `Disasters`, `Hostile`, `NoGrowth`, `TestChange…` | Cluster: the subtests `datagrams` and `tls` of each. |
| `messenger -run BigDesk -long` | Cluster. |
| `messenger -tls` | Unit: the subtest `tls` of each test. |
| `ledger -run LongLife -rounds 2000` | Unit, unchanged. |
| `.ci/fuzz` | `.ci/explore`. Each target's committed inputs still run in unit. |
| not run: `e2e.TestHostileReadersCannotStarveADesk`, `TestCostOfStayingOnline`, `TestTrafficPerMonth` | Cluster. |

## An independent check

A reviewer who wrote none of these changes compared the old `.ci/run` with the new one, and read every change since a4e442c to an existing test, workload or checker. The tests of `internal/server/gateway` and of its
deleted event loop had [a reviewer of their own](gateway-attack.md), and are not judged here.

**The table above is right.** Of the 664 tests, fuzz targets, examples and benchmarks at a4e442c, 60 names are gone, and 42 of those were the gateway's. Of the other 18, seven were renamed. The rest tested reserved places,
home gateways, addresses in tickets, one datagram a round, or an upload that late keys could move; each has a successor where the new design still makes a promise. The tests that moved behind `cluster` kept their assertions.

**CI could pass with a test that had not run.** A failed job or a dead lane did fail the run. A skipped test, a pattern that matched nothing and a stale line in `.ci/jobs.txt` did not, and the last would have dropped a network from the race build.
All three now fail, except for the skips in `.ci/skips.txt`. `.ci/explore` now also gives new seeds to `TestNobodyIsRefusedWithoutAFlood`.

| change | verdict |
|---|---|
| `TestCostOfStayingOnline`, `TestAShortMessageArrivesInFourRounds`, and the observer's tests of talking and blocking | **Weakened**, without an edit: their repeated text now compressed to one piece. Restored with random text. |
| The simulator's bound on a round's size | The design raised it, but it was also **weakened**: it exceeded the small flood, and only 12 schedules had a large one. Each gateway is now held to its own shares, in 100 large floods. With a quarter of a share too much admitted, the old check passed three seeds of three, and the new one failed at the first. |
| Claim counts that leave out routine claims; the spread over an edition's gateways by TLS | Routine claims are the design's, but the tests were **looser** than it: two a round, in a wider window, and any number in the spread. Now one for each client and round. |
| `TestAnOutcomeSetsOffNothingAtOnce` | **Weakened** over TLS, where a claim that was never held back could pass. The least delay in 20 trials must now equal the hold. |
| `TestATLSClientGoesBackToItsGateway`, `TestAWorkingConnectionIsKeptForHours` | The outage had shrunk from 20 s to 5 s, and the trials from 100 to 20. Restored. |
| The spread by datagram; the gateway after falling back to TLS | By design: the order of gateways is random, so no particular one is promised. The balance and the number of dials are still checked. |
| `TestAnOnionFromLongAgoIsNotNamed` | As strict. It ignores only the claims of the run before the restart. |
| The simulator's other flood checks | Stricter. Every honest client must be served, and not only one with a place; false refusals are checked; no address is exempt from the limit on amplification. |
| `bench/testdata/flood.toml`, `workloads/flood.toml` | By design. The first has three times the flood, and the same limits. Both confine the flood to some prefixes, since only that is promised; a client that shares the flood's prefix has lost its old guarantee. |
| Four cores for `TestChangeRestart/tls` and `TestChangeGateway/tls` | As strict. Eight such networks shared 32 cores before. |
| Networks under the race detector | As planned, and **less in one respect**. Servers, load and messenger now have the detector in four jobs. The in-process clients of `test/e2e`, `test/flood` and the two browser tests with a network no longer do. |
| Messages in order; backups and forks, which start after the first renewal of keys | By design. A short message may overtake only long ones, and that is checked exactly. A backup from before a renewal no longer continues its conversation, and a test pins what the user is told. |
| Delays added to the fake links of `client` and `test/observer` | As strict. They remove ties at one instant, and the traffic must still be exactly equal. |
| The failure detector's tests in `rpc` | Stricter. A one-way partition must now be noticed in 1.5 s, and not 2.8 s. The other times are unchanged, and still exact. |
| `TestLostAcknowledgementsPutNoOnionInTwoShards`, which now lets pings through | Needed, or nothing is resent. But the old fault had been **dropped**, so the test now runs both. |
| Tests of the ledger, the shares and the simulator, adapted to five replicas | As strict: with three replicas, every limit and every seed means what it did. |

## A second independent check

Another reviewer read every change to an existing test from 73b1f86 to e62e349.

| change | verdict |
|---|---|
| `mix.TestNoSizeDependsOn…` skipped under the race detector (36748c1) | As strict. The plain build, which is the one that ships, still demands equal allocations. |
| `TestRandomFaultsWithFiveReplicas` skipped under the race detector (c5c8fc1) | It still runs without it. The detector sees random faults with three replicas only. |
| A lock in `TestTheStoreGrowsOnlyWhileTheGateIsShut` (f6dd59c) | As strict. The race was the test's own. |
| The expected `Order` | By design, and still exact. But **no test covered** how a shard's logs are spread, and [that had become worse](fast-failover.md#an-independent-attack). The limit of five workers is now checked for every choice of backup. |
| `/filler` and `/ticketkeys` in the lists of access and of lengths | As strict. Filler has one exact, public length, and only two groups may call it. |
| The operators' scripts, after the inventory file | **One check was lost:** that a draft shows the round given with `--from`. Restored. Every other refusal has a successor, and there are more of them. |
| `TestChange…`, after the inventory file | As strict. Only the way in which they edit a position changed. |
| The session's tests | Stricter. The slow round keeps its limits and is played 30 times, and a gateway paused 3 s before the deadline is new. |
| `udp.TestASocketEchoesAndReportsArrivalTimes` | As strict. Close must still end a read that waits. |
| The simulator's cheaper calls | As strict. The seeds, the faults and the checks are the same. |
| The load generator starts honest handshakes before a flood's (d0f2100) | Easier for the system, and right: a real client does not wait in an attacker's process. The flood asks for the same handshakes, and the limits are unchanged. |
| `TestChangeCertificates`, after renewal without copying | As strict. The certificates end at the same times, and an expired one must still be refused, on old and new connections. |
| An expired certificate no longer stops a node from starting | By design, since the node must run to fetch its renewal. New tests show that such a certificate is good for nothing else. |
| The operators' scripts, after renewal without copying | **Weakened:** one repeated `operator renew` until it worked, and the count of nodes in its JSON was no longer checked. Both restored. |
| `.ci/deploy`, after the move to GoReleaser | **Less in one respect.** It still compares two builds of the programs, but no longer runs `deploy/release`. The scripts that do are run by hand. |
| `core.TestTheHedgedClaim`, whose window grew from 10% to 15% of a period | By design. The claim must still be sent at the same moment in every case. |

`privacy.TestLinksAndLogsAreAlikeWhoeverTalks` failed after 1c2a04e, as it should when a message gains a field. The reviewer added the rule for the renewals' digest and count, so nobody independent has checked that rule.
