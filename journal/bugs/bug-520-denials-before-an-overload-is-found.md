# Bug 520: A starved gateway sent denials without proofs before it had found its overload

**Fixed.**

**Found by** a run of 30,000 clients whose gateways were suddenly left 0.006 cores each, a tenth of their need or less.

**How it showed.** Up to 1,005 clients had one gateway's "not included" without a proof, and no second gateway answered before the run ended. All four runs with [one controller](../one-overload-controller.md) had such clients. Two runs of the code before it had none, and we do not know why.

**Cause.** A gateway proves its denials while it counts as overloaded. The goroutine that finds that out competes with the readers, and ran up to three periods late. The first bad round's outcomes left meanwhile.

**Fix.** A gateway also proves its denials while that goroutine is over an eighth of a period late. A flood does not make it late, so it cannot use this to make the replicas sign more. Two runs then had no such client.

Two rules of the controller were tightened too, by reading. A probe that is half too high no longer ends the overload of a gateway that has not yet shed anybody. And the first cut allows for a larger fixed cost, so that a tenth of the need counts as starved at once.

**Tests.** `gateway.TestAGatewayThatIsTooSlowToFindItsOverloadProvesItsDenials` fails without the fix. `overload.TestARoughProbeDoesNotEndAnOverload` has the probe.

**What is left.** In those runs about 30,000 uploaders were still not told their outcome, and the desk had few boards or none, as before. That is [bug 33](bug-33-overload.md).
