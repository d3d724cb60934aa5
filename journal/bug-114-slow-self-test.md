# Bug 114: a worker took 4 s to find that it could not call, which cost a short round

**Found by** the independent auditor, in the plan `rough` with seed 9615.

**How it showed.** At a period of 5 s, the round in which one worker of each position lost its outgoing calls was aborted. The workers said that they were impaired 3.8 s after the cut, and 20 ms after the cutoff.

**Cause.** The [self-test](bug-57-half-working-workers.md) starts once a second, and two had to time out one after the other, at 1.5 s each.

**Fix.** If the first test has no answer after 0.4 s, the second starts beside it. Both must still fail. The verdict now takes at most 2.9 s.

**Test.** `sim.TestAWorkerThatCannotCallSaysSoWithinThreeSeconds`, in which it took 3.1 to 4.0 s before. [The audit](../docs/audit.md) has the later runs of `rough`.

**Cost.** A worker whose neighbour takes over 0.4 s to answer fetches 40 KiB more for that test.

**The tester of this fix** compared it with the earlier test while all servers were short of processor time, in two runs each. With the fix, 5 and 6 of 19 rounds committed, and workers called themselves impaired 20 and 15 times. Without it, those figures were 7 and 11, and 13 and 14.
The runs were noisy, and many rounds aborted before any such verdict, but the fix may cost rounds in a general overload. By reading, the verdict can also take 3.4 s if a neighbour is silent too.
