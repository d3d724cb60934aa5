# Bug 115: a worker that is very slow holds back every round

**Found by** a tester of the servers, on real processes.

**This bug is open.** It costs time and rounds, and gives no wrong answer.

**How it shows.** One worker of each position runs for only 2 ms in every 170 to 500, as on a machine that is thrashing. At a period of 30 s, rounds took about 8 s in place of 0.5 s. At 10 s they aborted.
One such worker alone made rounds take 1.4 to 4.9 s. The same workers cost nothing if they are stopped outright, which is the operator's remedy.

**Cause.** Such a worker answers each ping and passes its self-test, so it is seldom suspected. Its slow round trips even lengthen the wait before its backup is asked (`detector.allowance`), and each stage pays that again.

**Test.** `sim.TestBugAStarvedWorkerCostsARoundAtMostFiveSeconds`, an expected failure. Its rounds take 9 to 11 s, and 1.3 s with no fault.

**What failed.** Limiting that wait by the median round trip of the position's workers. The test's rounds still took 6.5 to 10.5 s, so we did not keep it.

**A fix to try.** A worker can see that its own timers are late, and could say that it is impaired if the other workers' are not. That must be measured under a general overload, where a wrong verdict doubles the work.
