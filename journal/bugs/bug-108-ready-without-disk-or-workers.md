# Bug 108: a node that could not do its work reported that it was ready

**Found by** a tester of the operator's tools.

**How it showed.** A worker of position 1 whose disk took no writes was ready, and so was a gateway that reached no worker or could store no board. The operator restarted the next node, as `/readyz` allowed, and clients lost two or three rounds.

**Cause.** Neither node's report looked at its disk or at those links.

**Fix.** A worker is not ready while its last test write has failed. A gateway is not ready once copying the newest board has failed three times, until a copy succeeds. That copy uses its disk and its links to the workers in every round, whoever talks.

**Test.** `e2e.TestANodeThatCannotDoItsWorkIsNotReady`.

**Cost.** A gateway is also not ready while both workers of a new page are down. `status` could still not see a gateway's trouble, which was [bug 109](bug-109-status-misses-a-gateways-trouble.md).
