# Tests that failed by chance

**The race detector crashed in the simulation**, once, in CI: `ThreadSanitizer: CHECK failed: tsan_rtl.cpp:346`. In Go 1.26.8 a bubble's timers
all run under one race context (`unlockAndRun` in runtime/time.go), and a timer that is already due is run by whichever goroutine receives from
it (`maybeRunChan`). Two processors can so be inside one context at once. Sixteen goroutines that receive from `time.After(0)` crashed in 40 runs
of 40 on eight cores, 14 of them at that line. With one processor, 0 of 40: a timer keeps its processor while it runs.

| option | |
|---|---|
| skip bubbles under `-race` | loses the best race coverage that we have |
| avoid timers that are already due | any `select` on a deadline can meet one, in libraries too |
| one processor while a bubble is open, under `-race` only | chosen: `internal/bubble`, whose test also forbids calling `synctest.Test` directly |

The detector goes by missing synchronisation, so it needs no two goroutines to run at once; without `-race` the bubbles still have every core.
The price is that the simulation's 12 schedules take 99 s under `-race`, on any number of cores.

**A search for others.** The 22 quick packages passed 60 times each on eight starved cores. The whole tree was run with 32 packages at once on
eight cores, four times as crowded as CI: it passed without `-race`, and with it two tests failed before they reached their faults.

- `TestARunWithALostDisk` saw no round at all. Its logs were not kept. It fits hosts that missed their 3 s in which to found a ledger; a host read
  the clock only after syncing its diary, and one sync on that machine took 6.3 s. It now reads the clock first. The test is unchanged.
- Later, `TestAFloodOfKnocksThenALostDisk` sealed its 4,096 knocks on one core, missed the deadline under `-race`, and was rightly refused.
  It now seals them on all cores. Running fewer packages at once had hidden that, and was undone: it took load off the fault tests.
- **Open:** `TestOneRoundUnderEveryAttack` has 20 s to start a position and upload its batch. Under `-race` that takes 10 s on one idle core,
  nearly half of it wrapping the copies, and on about a quarter of a core it missed the deadline. The test is unchanged.

**Setting up ate the lead.** Once lab clusters were made by the operators' own code, `fleet.TestARunWithALostDisk` failed under `-race`, beside all
other packages: no round was announced. A plan gives its hosts 3 s to start, counted from before the keys were made, and making them now takes 384
syncs and, under `-race` on an idle machine, 1.1 s. A host that starts late founds no ledger. The logs were gone, so that cause is inferred.

More time for the test would have hidden that `fleet plan --within` gave less than it said. Leaving out the syncs needs a switch in the
operators' code. So a set-up that takes over 0.3 s is done again, with its length allowed for: the same plan now leaves 3.0 s.

That first fix covered only leads above zero, and the next run failed `TestOneRoundUnderEveryAttack` and `TestAFloodOfKnocksThenALostDisk`: their
nodes were up with only seconds of their 20 and 18 left. It now covers every lead, and the operators' steps run side by side: 1.2 s where it was 6.4,
with syncs held to 20 ms, in three runs each. In the first run the adversary's bed also panicked, reading a key after its folder was gone, which
may have hidden the same miss. The simulation took 399 s of its 600 under `-race`, so its two longest stories now run in a process beside the rest.

**A TLS client made one claim too many in a slow round.** `TestASlowRoundMakesNobodyReconnect` failed once in CI, under `-race` on a busy host. Neither of those was the cause:
the test runs on a fake clock. It failed in 990 of 6,000 runs, always over TLS, and always with six claims where five are allowed. A TLS client claims before the outcome is overdue,
and that claim did not count towards its backoff, so it used the shortest wait twice. Its random waits then decided whether a sixth claim fitted into a round of 25 s.

| option | |
|---|---|
| allow six claims | hides that TLS clients load a slow network more than datagram clients do |
| count the early claim, and change nothing else | by calculation a sixth claim can still come at 24.5 s, and a gateway that pauses at 7 s can be noticed later than another test allows |
| count it, and start the backoff when the outcome is overdue | chosen: both transports then keep the same schedule, and a sixth claim comes at 25.8 s at the soonest |

The price is that a TLS client's next claim after the early one comes up to 1.5 s later, and the one after that up to 4.5 s later. That matters only if a round is slow and the client's gateway
then pauses as well. The test has the same limits, and now plays the case 30 times. It passed 6,000 of 6,000 on each transport.

**`TestThreeOperators` ran out of processor time under `-race`.** It failed once in CI, because an operator's `publish` came after its deadline. It follows the operators' guide, which includes stopping nodes and replacing ledgers, with 29 servers under the race detector and rounds of 2 s.
Those used 3.1 to 3.6 of the job's four processors with nothing else running. In the failed run, rounds aborted from the third edition on, and the operators' commands took 24 s for one edition.
On four processors that were partly shared, it failed at commit 6428c95 too, so the later fixes are not the cause. The job now gets six processors, like the other two large networks in the race build. The script, its waits and its deadlines are unchanged. Someone else checked the change, and accepted it, noting that it does ease the timing.

**Four jobs failed at one moment, when the machine's clock jumped by 31 s.** In one CI run at 9c31a127, `TestChangeNoise`, both transports of `TestChangeGateway` and `TestInventedClaimsDelayNoOutcome` lost rounds. The same commit had passed whole on that machine just before.
CI times a job by the wall clock, and Go times a test by the monotonic clock. The four jobs took 79, 60, 61 and 80 s, and their tests 48, 29, 29 and 48 s. `TestChangeGateway` needs 55 s to reach its twelfth round, and reached it in 29.
So the wall clock moved 31 s further than the monotonic clock, most likely because the host suspended the virtual machine. Rounds are scheduled by the wall clock, so the deadlines and cutoffs of six rounds passed in no time. No system could have committed those rounds, and the tests demand that all commit.

| option | |
|---|---|
| run a job again if the clock jumped | A failed fault test is never retried, and this could hide a real failure. |
| build the programs with a clock that cannot jump | CI would test a changed Go library, whose time would disagree with the kernel's timestamps on datagrams. |
| say that the clock jumped | Chosen: a job's line now says so, and its verdict stands. |

The tests are unchanged, so **another such jump would fail CI again.** CI needs a machine that is not suspended while it runs.

## An independent check of changed tests

Someone who wrote none of these changes read them, and broke the code on purpose where the table says so.

| change | finding |
|---|---|
| 81889690, full disks | Accepted. The test assumed that two rounds fill the disks, which depended on random shards. It now counts the stored replies, and keeps every assertion. The filling ends by round 4, so refusals are always checked. It fails if disks never report that they are full. |
| a9b5db81, `TestATipThatTheDeskLacksCanBePosted` | Accepted. A source stores only its tip's hour, so it cannot know of the loss sooner. The warning is checked both at once and later. The tip's state during that hour is no longer checked. |
| 7471642e, `comeBack` | Accepted. It fixes only the seeds of the reads' times and servers, and no assertion changed. The lookup tests cover the schedule. Every return now picks servers in the same order, and none is cut off during a second read. |
| 53709886, `TestAZonesClientsSpreadEvenlyAfterEarlierFailures` | Accepted. Uploads are what take room, and the bound of 55% stands beside that of the room. Without the fix it fails on both transports, with 467 of 662 and 306 of 473 clients in one zone. Only the 55% catches the second. The earlier drafts were not committed, and so were not read. |
| cf3a6457, the pause after drops | The first test fails without the pause. **`TestDropsThatNeverEndOnlyHalveThePace` passed without the limit on pauses.** It stays, and `TestPausesTakeHalfOfTheTimeWhileDropsNeverEnd` now fails without that limit. |
| 1836a5fa, the removal of the wider window | All eight files are as they were before. One phrase about E was left in the protocol, and is restored. The commit's message blames the window for a wait of 31 s, which [a later run disproved](six-machines.md). |

The pause after drops has two small costs, found by reading. Drops from before a burst, or from before the gateway started, cause one needless pause of 20 ms.
And it counts drops on all interfaces, so steady drops on an unrelated one can hold back outcomes for a second, and then halve their pace, over TLS too.

### A lost addition

Until its keys are renewed, a conversation refuses to post anything that was a tip or an addition. `explainTip` told the source so only for a tip. So a lost addition was *queued*, with no Post button and no notice.
The source now gets a notice whenever a queued message fails with `ErrRenewFirst`. `TestASourceIsToldHowToPostALostAddition` follows its advice until the addition is delivered.

### A search for more failures by chance

We repeated the 811 quick tests of 22 packages, among them the simulator, the gateway and the messenger, for five minutes on 14 crowded cores. None of 128,056 runs failed. But most were of tiny tests: the median test ran 22 times, and 108 ran fewer than ten times.
Then 62 new or changed tests ran 1,993 more times, and the test of full disks 90 times, with no failure. This used no race detector, and would usually miss a test that fails once in a hundred runs.

## A whole run at 1228a234

It had 24 cores, and two of its 3,818 jobs failed.

- `sim.TestFullDisksRefuseUploadsUntilOldRoundsHaveLapsed` assumed that two rounds fill the disks. Clients fall into shards at random, and in about an eighth of the runs two disks still had room. The test now fills them first.
- `bench.TestEveryUploaderLearnsItsOutcomeWhileAnOverloadLasts` failed its precondition. Its gateways reported a shortage as soon as they were given one core, and shed clients before the overload began.
  Other tests were probably running on that core at the time. **We did not confirm that cause.** Five more runs passed, one of them beside three busy loops on that core. The test is unchanged.

## A second search of the unit and simulator tests

We read the tests that had changed since cadb7796, looking for dependence on luck. In the messenger, the simulator and most server packages we read all changes, and elsewhere those that use randomness, time, memory or sockets.
That found four causes. **None of them failed in our runs.**

| cause | chance of failing | now |
|---|---|---|
| The property tests drew a new seed in every run. | Up to one run in 50, judging by [faults that are now fixed](early-scatter-attacked.md#chance-failures) | `property.Check` uses seed 1, for `crypto/rand` too. No other fixed seed was tried. The cases that have failed still run, and `.ci/explore` tries new seeds. [A review rejected the fixed seed](changed-tests-reviewed.md), so each run draws one again. |
| An unpaid knock has a random key, which can pay by chance. `TestAnUnpaidFloodKeepsNoSourceOut` needs one to be dropped. | 1 in 8,000 | The tests draw again if a key has paid. |
| `TestClosingATabKeepsItsDraftAndShowsTheTunnelNoText` gave the page one second to price a draft. | Unknown; 30 crowded runs passed | It waits for the price. |
| That test and `TestReloadingKeepsADraftsLastKeystrokes` raced the browser's thread that seals the draft. | Unknown; 60 crowded runs passed | They wait for the seal. The page's timers are still stopped. |

One race remains: a reloaded page could ask for its drafts before the old page's last request has been handled. It must load all its scripts first, and we never saw that happen.

Then we repeated the tests for 50 minutes on four cores, with up to five processes to a core, and mostly with their folders on tmpfs. Each got about the same processor time. **No run failed.**

| tests | runs |
|---|---|
| 1,639 of the 1,699 outside the simulator | 136,368. The median test ran 39 times, and 458 ran fewer than ten times |
| 296 new ones with the race detector | 18,336 |
| the 77 quickest of the simulator's 114 | 1,443 |
| `TestRowsAndPostsSurviveRestores` | 11,100 new histories |
| `TestRowsPostsAndALineDeliverExactlyOnce` | 2,100 new histories |
| `TestRandomUseWithoutALineLosesAndDoublesNothing` | 15 |
| the twelve expected failures that need no cluster | 11 to 92 each, and each failed as expected every time |

So many runs would still usually miss a slow test that fails once in a hundred. The messenger's histories have fixed seeds, but their keys and timers are still random, as is the order of goroutines everywhere.

The bug of five lapsed renewals stays open. Keeping more of them only moves the limit. Posting the same renewal again would remove it, but that changes how keys are renewed, and needs a review of its own.

## The time of a first `go test ./...`

These are single runs of a fresh clone, with an empty build cache and downloaded modules. They had two cores of a machine whose other cores were busy.

| | wall time | CPU time | the packages' test times, added up |
|---|---|---|---|
| before, while other work saturated the disk | 8m25 | 685 s | 628 s |
| with 144 more tests left to the tag `full` | 4m42 | 519 s | 189 s |
| with another 54 | 4m46 | 532 s | 162 s |

Two packages run at once, so the tests now take about 80 s. The other 205 s go to compiling, vetting and linking, which varied by more than the second step saved.
**We aimed at four minutes, and moving tests cannot reach that on so busy a machine.** We did not measure an idle one.

## A deadline in the middle of a frame

`gateway.TestClaimsForOldRoundsAreCheap` failed once under `-race`, with outcomes for 9 of its 60 claims. Its tenth claim is the first for an aborted round, whose proof the fixture withholds.
The gateway asks for that proof twice, for 0.5 s each time, and the test listens for 1 s on a fake clock. So the outcome and the read's deadline fall on one instant.
If the deadline came between a frame's length and its body, the fixture's client lost the length, and could read no later frame. It now keeps what it has read.

We inferred that cause from the code, and did not reproduce the failure: nine more runs passed before the change, and five after it. No limit, timing or check of a test has changed.
