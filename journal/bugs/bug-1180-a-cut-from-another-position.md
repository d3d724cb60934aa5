# Bug 1180: `status` and `/readyz` missed a cut from another position

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** A firewall kept two of position 1's three replicas from position 2. `status` said *well*, and every `/readyz` answered 200. Stopping the third replica stalled the network. So did stopping the only worker of position 2 that the other positions could call.

**Cause.** A node watched only its links within its position. This is the third of its kind, after [bug 335](bug-335-a-cut-link-is-not-counted.md) and [bug 377](bug-377-status-counts-on-an-isolated-table-server.md).

**Fix.** The node's one check of its links now covers the other positions, in both directions.

- Every 15 s, a replica or worker asks a peer in each other position to ping it (`/pingback`). If up to five of them answer that they cannot, that direction is cut. A position that is down answers nothing, so it makes nobody unready. An earlier release refuses the call, which counts as no finding.
- A replica that reaches no replica of another position asks its own replicas to ping those, as it does for its own position.

Such a node is unready, and reports `apart`. `status` names it, does not count on such a worker, and needs one replica that is not apart.

We rejected watching the inbound connections. An idle one stays open for minutes behind a new firewall, and an earlier release sends nothing on it.

**Tests.** `monitoring.TestANodeThatIsCutOffFromAnotherPositionSaysSo` on real processes, `node.TestANodeIsUnreadyWhileAnotherPositionCannotReachIt` and `status.TestAPositionDependsOnItsLastNodeThatReachesTheOthers`. The tester's script passes in both forms.

**Cost.** Four small calls for each node in 15 s, at a fixed pace.

**Limits.** A worker's own calls to another position are still judged only by its [tests of itself](../../internal/server/worker/vitals.go). Position 3's workers cannot ask position 1, to which they have no connection.

**Checked.** An independent tester, a model, ran a rolling upgrade from 358ee502, killed each node of two positions in turn, stopped a whole position, paused one's workers, and added and drained a worker. This check made no healthy node unready, and held up no restart. `namesOnlyPeers` now allows only what the fix needs: a replica may name other positions' replicas, which are public.
