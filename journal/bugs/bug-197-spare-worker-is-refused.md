# Bug 197: `part` refused to remove a worker that "may be switched off"

**Found by** an independent test of the operator's tools.

**How it showed.** With a short retention, `status` called a drained worker of position 1 spare, and `part` told the operator to wait a day.

**Cause.** `checkRemoval` guessed from the clock for how long the worker keeps boards, although `ConfirmRemovals` also asks the worker.

**Fix.** The guess is deleted. `part`, `draft` and `sign` rely on the worker's answer, which is the one that `status` shows.

**Test.** `operator.TestAWorkerThatStillKeepsRepliesIsNotRemoved` now also drains the worker an hour before. Two tests that expected the words "wait a day" expect the new refusal.

**Cost.** None.
