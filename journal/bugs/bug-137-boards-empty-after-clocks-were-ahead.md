# Bug 137: boards read as empty after the recovery from clocks that were ahead

**Found by** a tester of the operator's procedures, on real processes.

**How it showed.** All of position 1's replicas' clocks were ten minutes ahead for 8 s. The operator put them right and replaced the ledger, as [the runbook](../../docs/alerts.md#deaddropclockskew) says. The position stayed stalled.
Once the workers and gateways had been restarted, rounds committed and sources were told *posted*, but every board read as empty, with no error.

**Cause.** Workers and gateways follow the replicas' time, and never went back to an earlier round. Gateways had also stored signed summaries that called each round up to the wrong time aborted. They trusted those for good, although the new ledger ran the same rounds.

**Fix.** A gateway serves a stored abort only once the ledger has told it, since its start, that the round ended without a commit. If the round committed, it fetches the summary again.
A worker or gateway whose position's time goes back by more than a period, and more than 2 s, starts afresh within its process. Its list of commits and its rounds' outcomes are as wrong as the summaries.

**Tests.** `gateway.TestAStoredAbortDoesNotHideABoardOfALaterLedger`, `node.TestANodeStartsAfreshWhenThePositionsTimeGoesBack` and `clock.TestOnlyALargeStepOfMostClocksSetsTheTimeBack`.

**Cost.** A gateway that restarts while the ledger is stalled tells the readers of an aborted round to wait, until the stall ends. It serves committed boards as before. When the time goes back, gateways close their clients' connections.

**Rejected.** Deleting the summaries of future rounds misses a gateway that is down until those rounds have passed. Adding a restart to the runbook leaves a gateway that was forgotten to call committed rounds aborted.
