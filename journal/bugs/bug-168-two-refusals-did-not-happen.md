# Bug 168: two refusals that the guide promises did not happen

**Found by** a tester of the operator's tools, on the real programs. Neither was seen to lose anything.

**How it showed.** `sign` accepted a draft in which another position gave one of the signer's addresses as a replica's `ledger` address. And `part` let a drained gateway be removed after one round, where the guide says ten.

**Causes.** `checkOwnPart` compared only the other nodes' main addresses. `checkRemoval` had no case for gateways.

**Fix.** `sign` compares both addresses. For the gateway, the guide was wrong to say that `part` enforces ten rounds, and now says what it does enforce.

**Test.** The case "a ledger at our worker" in `operator.TestASignerResistsAFirstDraft` fails without the fix. `operator.TestAGatewayIsNotRemovedUntilARoundAfterItsDrain` guards the wait that `part` does enforce.

**Cost.** None.

**An attempt that was undone.** `part` was made to wait ten rounds for a gateway. That failed `bench.TestChangeMachines`, which publishes a gateway's removal two rounds after its drain, stops it after six, and checks under load that its clients have moved in time.
So the earlier removal is harmless without an overload, and the test stayed as it was. The tester's own run with an early removal lost no round either.
