# Bug 168: two refusals that the guide promises did not happen

**Found by** a tester of the operator's tools, on the real programs. Neither was seen to lose anything.

**How it showed.** `sign` accepted a draft in which another position gave one of the signer's addresses as a replica's `ledger` address. And `part` let a drained gateway be removed after one round, where the guide says ten.

**Causes.** `checkOwnPart` compared only the other nodes' main addresses. `checkRemoval` had no case for gateways.

**Fix.** The first compares both addresses, and the second waits ten rounds for a gateway.

**Tests.** The case "a ledger at our worker" among the drafts that `sign` must refuse, and `operator.TestAGatewayIsNotRemovedBeforeItsClientsCanMove`. Both fail without the fix.

**Cost.** An operator who did not follow the guide now waits nine more rounds.
