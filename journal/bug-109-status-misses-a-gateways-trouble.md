# Bug 109: `status` does not show that a gateway reaches no worker, or stores no board

**Found by** a tester of the operator's tools.

**How it shows.** A gateway reaches the replicas and no worker. Its TLS clients lose two or three rounds each time that they move to it, and `status` says that all is well. The uploads that it loses are not counted as left out either.
The same holds for a gateway whose disk takes no boards.

**Cause.** A gateway serves no report to its operator, so `status` tries it as a client that never uploads. A gateway counts an upload as left out only after a lookup at the workers has succeeded.

**What was done.** Since [bug 108](bug-108-ready-without-disk-or-workers.md), the gateway's own `/readyz` and metrics show it, so the alert for a node that is not ready fires.
To show it in `status`, the gateway would have to send its state to the replicas. That needs a new endpoint, and has not been tried.

**Test.** `e2e.TestBugStatusNamesAGatewayThatReachesNoWorker`, an expected failure.
