# Bug 490: After a lost zone, a client that loses one datagram waits for up to a period

**Found by** A stress test of a scale model, at commit 6c501405, and then [the simulator](../simulated-budgets.md).

**How it showed.** With 5,000,000 clients and 1% loss, the round in which a zone of position 1 failed took 22.5 s, and the next one 20.7 s. Without the loss they took 9.6 and 10.3 s.

**Cause.** Two thirds of the clients lose one of their two gateways, and so are sent one copy of their outcome. If that is lost, `core.Machine.crowdWindow` spreads the first claim over 9 s, and waits as long before each later one. For half of those clients the first claim goes to the dead gateway.

**Fix.** The first claim goes to a third zone, which is alive whichever of the two has failed, and its window begins sooner. [lost-zone](../lost-zone.md) has the options and the runs.

**Tests.** `core.TestOneClaimMakesUpForALostZoneAndALostCopy`, and `sim.TestALostZoneDelaysNoClientOnALossyLink`, which was the expected failure. That now counts the eight rounds of two runs together, since one round has too few clients for a 99.9th percentile.

**Cost.** No padding. A client that claims in a late round is sent a third copy, of 157 bytes.
