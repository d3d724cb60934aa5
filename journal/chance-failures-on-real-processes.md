# Chance failures of tests on real processes

**The problem.** Three CI runs in a row each failed one test that nearly always passes. This page covers the tests with real processes or a real clock outside `internal/lab/bench`.

**Method.** We read most of the tests that were new since cadb7796, and asked of each assertion which chance event would fail it. Then we ran every such job of the cluster lane on seven cores, two to four times as crowded as in CI, mostly beside busy loops at idle priority. About 60% of the runs had AVX-512 turned off. A second build had a stalling disk: each sync took 5 ms more, and all syncs stood still for 1.2 s in every 11.3 s.

## Tests that were wrong

| test | cause | change | before | after |
|---|---|---|---|---|
| `TestFloodsCostNoRoundAndLittleMemory` | The honest peer shared a Go scheduler with the attacker's 4,000 goroutines. A node whose queue is full drops a handshake that has stalled for 0.5 s. In all four traced failures, the kernel's counters showed that the peer itself had been silent for 0.65 to 1.35 s. | 9cb8f3aa: the peer is a process of its own. | 4 of 6 crowded runs of that attack failed | 0 of 9, of which the first three were about as crowded |
| `TestLinksAndLogsAreAlikeWhoeverTalks` | Every round must log the same lines, except for a list of warnings that a busy machine causes. The list lacked five newer ones, and misquoted a sixth. | aa3db391: the list has them. This exempts more lines from the comparison, but their attributes are still checked. | failed when one worker was starved for 5 s | passed in the same case |
| `TestAReplyIsKeptForADay` | It took for granted that one chosen round of 1 s commits. The promise is only about a round that has. | d2fa9d7b: it begins with the first round that accepts both onions and commits. | 1 of 6 starts on the stalling disk failed | 0 of 6, and one used a second round |

The scripts also did not pass `GODEBUG` on, so their nodes could not be run without AVX-512. They now do, and a failed script shows what its background programs said.

## Failures for want of a processor or a disk

These tests are unchanged.

| test | when it failed | cause and margin |
|---|---|---|
| `TestAReplayedDatagramCostsNoClientItsRound`, `TestFloodsWithoutATicketCostNoClientItsRound` | once each, four times as crowded as in CI | Their clients never retransmit, so one overflow of the gateway's socket can fail them. Without AVX-512 they passed 12 of 12 on four cores of their own, as in CI, and 12 of 12 on two. On one core 4 of 10 failed, and the socket had counted drops each time. |
| `TestNetworkScripts/answers` | 3 of 5 runs, crowded and on the stalling disk | A tip or a post gives up after 16 failed boxes, as it should. The runs that passed there spent up to 11. Without the stalls, the first tip spent none in four runs. |
| `TestCostOfStayingOnline` | once, beside the flood tests | Rounds aborted, and its limit of four rounds for a message leaves room for no lost one. On its own two cores, without AVX-512, a round takes 8 s of the 25 s that it has. |

## Four minutes of a slow disk, and a wrong guess

Once, while others were building and testing on the same machine, every sync took about 100 ms for four and a half minutes, and some took 1.5 s. Nearly all rounds of 1 or 2 s aborted. Five tests failed, the first case of `TestAnUpgradeLosesNothing` failed, and we stopped that test and two others.

We guessed that the disk saturates at 10,000 writes a second, since a network with rounds of 1 s makes about 2,000. The message of b7e63a99 suggests that too. **That was wrong.** All five such networks, with six unit tests that sync often, later made 25,000 writes and 600 MB a second. Syncs took 1 to 7 ms, and all five tests passed.

We also suspected `TestAnUpgradeLosesNothing`, for which the kernel counted 570 MB of writes a second. The device saw only about 25 MB, and syncs stayed fast. The count seems to have been of large cached pages, and fell to about 1 MB once the archive was unpacked in small blocks.

**So we do not know the cause.** It did not recur in 38 minutes of measuring, and if it does so in CI, the tests with short rounds will fail.

| option | |
|---|---|
| sync after CI's builds, and keep four packages' unit tests in memory | Done, as a precaution. The files later went back to the disk, and now have [a file system of their own](bugs/bug-837-the-disk-stalls-for-minutes.md). One of those tests alone makes 5,000 writes a second, and another 150 MB. |
| keep the networks with rounds of 1 s apart | It gains nothing that we could measure. |
| keep the cluster lane's files in memory | It would remove the risk, but would ease the timing of every fault test. |

## All runs

| runs | passed | failed |
|---|---|---|
| first runs, which met the slow disk | 8 | 5, and 3 that we stopped; 3 more never started, for want of a binary |
| nearly every job of the cluster lane, crowded, in memory | 93 | 2 |
| selected jobs again, crowded, on the disk | 72 | 2 |
| selected jobs, crowded, on the stalling disk | 14 | 1 |
| the first half of `answers`, crowded, on the stalling disk | 2 | 2 |
| the flood from the nodes' own address, before and after the change | 2 and 9 | 4 and 0 |
| the two floods of datagrams on four, two and one cores of their own | 12, 12 and 6 | 0, 0 and 4 |
| `TestCostOfStayingOnline` on its own cores | 1 | 0 |
| unit-lane jobs of `web`, `commands`, `e2e`, `doctor` and `fleet`, with and without `-race` | 251 | 0 |
| part of `.ci/run unit`, with `.ci/deploy` | 102 | 0 |

Most tests ran once to four times, which would miss one that fails in one run of twenty.
