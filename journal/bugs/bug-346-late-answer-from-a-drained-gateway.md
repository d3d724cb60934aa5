# Bug 346: a late answer drew clients back to a drained gateway

**Found by** `bench.TestChangeMachines`, which [failed once after a disk stall of 0.8 s](../hostile-clients-in-ci.md#what-can-still-fail).

**How it showed.** Datagram clients that had left a drained gateway used it again for some rounds, when its operator may stop it.

**Cause.** The test was right. While a disk holds up every Answer, a client tries each gateway, and the drained one last. Every good Answer then moved the client to its sender, so the last one won.

**Fix.** An Answer from a drained gateway does not move a client that is at a serving one, and has had another Answer since its latest request. A drained gateway that alone answers is still used.

**Tests.** `core.TestALateAnswerDrawsNoClientBackToADrainedGateway`. Without the fix, all of its 50 clients go back. We did not repeat the stall with real processes.

**Cost.** None known. `TestChangeMachines` can still fail if the drained gateway is the first to answer in the stalled round itself.
