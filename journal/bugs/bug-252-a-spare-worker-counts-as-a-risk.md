# Bug 252: a spare worker that was switched off made `status` list false risks

**Found by** an independent test of the operator's tools. The fix of [bug 195](bug-195-status-forgets-old-placements.md) caused it.

**How it showed.** A drained worker was switched off when `status` allowed that. `status` then said that the other zones could not be lost.

**Cause.** Only the worker itself could say that it kept nothing.

**Fix.** Every worker of position 1 has the outcomes of all kept rounds, so each now reports the drained workers that none names. `status` believes a worker that is ready.

**Tests.** `status.TestASpareWorkerThatIsSwitchedOffIsNoRisk` and `entry.TestADrainedWorkerIsNeededWhileAKeptRoundNamesIt`.

**Cost.** None.
