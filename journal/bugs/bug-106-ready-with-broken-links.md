# Bug 106: a worker that had failed the tests of its links reported that it was ready

**Found by** a tester of the operator's tools.

**How it showed.** A worker reached no other worker of its position, so its backup workers did its work. Its `/readyz` answered 200, which tells the operator that it is safe to restart one of those.

**Cause.** The worker's report looked neither at its self-test nor at its tests of the links to other positions.

**Fix.** A worker is not ready while it is impaired, or cut off from another position. Both tests involve no round, so the report does not depend on who talks, and neither fails when all machines are slow.

**Test.** `sim.TestAWorkerThatCannotWorkIsNotReady`.

**Cost.** A corrupt neighbouring position can make a worker report that it is not ready, by ignoring its tests. That worker's pieces do then go to its backup workers, so the report is true.
