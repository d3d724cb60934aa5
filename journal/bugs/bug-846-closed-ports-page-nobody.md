# Bug 846: Nobody was paged when the gateways' ports were closed to clients

**Open in part.**

**Found by** an independent tester, a model, with a real Prometheus.

**How it showed.** A firewall dropped what came to the listed ports of the gateways and table servers. No client got in, and `status` said so, but no alert fired and every `/readyz` answered 200.

**Cause.** Those nodes judge themselves only by the calls that they make, and empty rounds commit.

**Fix.** DeaddropNoGateway also fires if rounds commit with no upload in a network that had 100 in a round of the last day. The figure is the public size of the batch.

**Test.** `deploy/prometheus/alerts_test.yml` has the case, which fails without the fix.

**Cost.** A test network whose load has ended raises the alert for a day.

**What is left.** `/readyz` still answers 200 on such a node, and no alert fires for closed table servers or for a smaller network, such as the tester's. No node dials those ports, as none dials from another position. Those should be fixed together, and no fix has been tried. There is no expected failure yet.
