# Bug 115: a worker that is very slow holds back every round

**Found by** a tester of the servers, on real processes.

**How it showed.** One worker of each position runs for only 2 ms in every 170 to 500, as on a machine that is thrashing. At a period of 30 s, rounds took about 8 s in place of 0.5 s. At 10 s they aborted.
One such worker alone made rounds take 1.4 to 4.9 s. The same workers cost nothing if they are stopped outright.

**Cause.** Such a worker answers each ping and passes its self-test, so it is seldom suspected. Its slow round trips even lengthen the wait before its backup is asked (`detector.allowance`), and each stage pays that again.

**Fix.** While a worker is pinged, it tests once a second how late a timer of 20 ms fires (`worker/starved.go`). If four in a row are over 100 ms late, it asks up to four other workers of its position.
If over half of those have had no timer over 40 ms late for 5 s, it says that it is impaired, and its backup workers take over. That lasts until its own timers are on time for 5 s, or the others' no longer are.
The test involves no round, and the answer is one more bit in the self-test's answer, whose size is unchanged. An older worker leaves that bit zero, which causes no verdict.

**Tests.** `sim.TestAStarvedWorkerCostsARoundAtMostFiveSeconds`, whose rounds took 9 to 10 s without the fix, and 1.3 s with no fault. The simulator now delays that timer while a worker is paused.
`sim.TestOnlyAWorkerThatIsStarvedAloneSaysSo` checks that one long pause, and a fault of most workers, bring no verdict.

On real processes, at a period of 10 s, the same fault was applied once before and once after. The first three rounds that it met had aborted, aborted and taken 4.9 s. With the fix they took 1.3, 1.7 and 1.0 s.
In [four runs of a general overload](bug-114-slow-self-test.md#in-a-general-overload), a worker said once that it was starved, and no fewer rounds committed.

**Cost and limits.** A starved worker's pieces are computed twice, and it is not *ready*. It fetches up to 40 KiB more each second, as does any worker whose timers are that late.
The verdict takes four of the worker's pauses. A worker whose timers are less than 100 ms late is not found, and neither is one that is slow in some other way. Those are still replaced only when they are late.
A starved worker still got intake logs, which is [bug 188](bug-188-starved-worker-gets-intake-logs.md).

**What failed.** Limiting the wait for a backup by the median round trip of the position's workers. The test's rounds still took 6.5 to 10.5 s, so we did not keep it.
