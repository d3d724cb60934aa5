# Bug 161: workers were ready before a lost worker's data had been copied

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** After removing a lost worker, the guide says to restart nothing until `status` shows every worker as ready. A script did exactly that, and then restarted a worker with an empty disk. Two replies and 8 posted knocks were lost.

**Cause.** A removal comes into force by the clock, and `status` dropped the lost worker's line at that instant. The successor said that it was ready until its next repair pass, up to a second later.

**Fix.** A worker of position 1 is not ready from the moment of a removal until a repair pass that began after it has ended, and then for as long as it lacks a copy that it has taken over.
The operator's clock may be ahead, so `status` also shows a worker as waiting while the removal is not in force by that worker's clock.

**Tests.** `sim.TestASuccessorIsNotReadyBeforeItHasItsCopies` and `status.TestAWorkerThatHasYetToSeeARemovalIsNotReady` fail without the fix.

**Cost.** After any removal of one of position 1's workers, all the others report for about a second that they are not ready. They go on working meanwhile.

**The tester of this fix found** one more case, on real processes. If the edition was released after its first round, `status` had no line for the lost worker, and showed workers that lacked the edition as ready. A restart then lost 20 posted knocks.
A worker of position 1 that lacks the edition in force is now shown as waiting, and the same test of `status` covers that.
