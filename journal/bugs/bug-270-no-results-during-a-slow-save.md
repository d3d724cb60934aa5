# Bug 270: rounds that passed during a slow Save got no result

**Found by** an independent test of the clients, on real processes, at commit 0695a79b.

**How it showed.** One `Save` took three periods. Three rounds had no result, and `Dropped` stayed 0.

**Cause.** The line went on with the present round, and recorded nothing for those in between. A paused process did the same.

**Fix.** They are *missed*. The monotonic clock counts them, so a jump of the wall clock adds none.

**Tests.** `client.TestRoundsThatPassDuringASlowSaveAreReported`.

**Cost.** None.

**The tester of this fix found** that a pause of two periods or more still gave no results, because the line gave up its sleep without looking at the clock. It now looks first (`client.TestASleepThatLastsTwoPeriodsStillReachesItsTime`).
