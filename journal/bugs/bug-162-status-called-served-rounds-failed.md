# Bug 162: after a rolling restart, `status` called served rounds failed

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** After position 2's workers had been restarted one at a time, `status` said that the rounds before had failed, because no batch came from position 1. All of them had committed.

**Cause.** Only the workers see that positions 2 and 3 have served a round, and they keep that in memory. `status` took a round that nobody remembered for one that had failed. Likewise only position 1's replicas see an abort, so after their restart it called that round stalled.

**Fix.** Such a round's result is *unknown*, and does not count towards the position's state. It is still *failed* if the replicas saw it, and did not log its last record.

**Tests.** `status.TestARoundThatRestartedWorkersForgotIsNotCalledFailed` and `status.TestARoundThatRestartedReplicasForgotIsNotCalledStalled` fail without the fix.

**Cost.** `status --json` has one more value for a round's result. A round that really failed after its last record is also *unknown* once any worker has restarted.

**The tester of this fix found** a regression, on real processes. If position 3's workers were killed in every round, all its rounds were *unknown*, and `status` said DEGRADED and exited with 0.
The position now counts as stalled if a recent round is unknown and no worker is ready, which a rolling restart never causes. `status.TestWorkersThatKeepCrashingStallThePosition` fails without that.
