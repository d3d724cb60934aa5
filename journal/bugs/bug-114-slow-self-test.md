# Bug 114: a worker took 4 s to find that it could not call, which cost a short round

**Found by** the independent auditor, in the plan `rough` with seed 9615.

**How it showed.** At a period of 5 s, the round in which one worker of each position lost its outgoing calls was aborted. The workers said that they were impaired 3.8 s after the cut, and 20 ms after the cutoff.

**Cause.** The [self-test](bug-57-half-working-workers.md) starts once a second, and two had to time out one after the other, at 1.5 s each.

**Fix.** If the first test has no answer after 0.4 s, the second starts beside it. Both must still fail. The verdict now takes at most 2.9 s.

**Test.** `sim.TestAWorkerThatCannotCallSaysSoWithinThreeSeconds`, in which it took 3.1 to 4.0 s before. [The audit](../audit-runs.md) has the later runs of `rough`.

**Cost.** A worker whose neighbour takes over 0.4 s to answer fetches 40 KiB more for that test.

## In a general overload

**The tester of this fix** compared it with the earlier test while all servers were short of processor time, in two runs each. With the fix, 5 and 6 of 19 rounds committed, and workers called themselves impaired 20 and 15 times. Without it, those figures were 7 and 11, and 13 and 14.
The runs were noisy, and many rounds aborted before any such verdict, but they suggested that the fix costs rounds. By reading, the verdict can also take 3.4 s if a neighbour is silent too.

We measured that again, and **found no such cost.** All 21 servers of a network shared one core, at the lowest priority, with a busy loop. There were 1,000 clients and 19 rounds of 5 s, of which the last one or two came after the overload.
In three series the loop ran for 2 to 7 s at a time, with breaks of 1 to 4 s. The versions took turns, and each series gave all three the same sequence of times. In a fourth series the loop ran all the time, at a lower priority.
Each cell has the rounds that committed, and in brackets how often a worker failed its self-test and said so.

| series | without the overlap | with it | also with [bug 115](bug-115-starved-worker.md)'s fix |
|---|---|---|---|
| bursts, 1 | 8 (4) | 8 (12) | 15 (1) |
| bursts, 2 | 13 (8) | 10 (10) | 7 (24) |
| bursts, 3 | 12 (0) | 13 (0) | 13 (0) |
| steady | 1 (30) | 3 (27) | 5 (7) |
| all 76 rounds | 34 (42) | 34 (49) | 40 (32) |

The fix stays. No run broke a promise. Runs of one version differ by up to eight rounds, on a machine that had other work, so a cost of one or two rounds in 19 would not have shown.
