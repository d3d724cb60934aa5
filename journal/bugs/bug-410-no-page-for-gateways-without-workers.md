# Bug 410: Nothing paged while the gateways were cut off from the workers

**Found by** an independent test of the operators' tools, at commit 56c41323.

**How it showed.** A firewall dropped what both gateways sent to the workers. For 200 s no upload was included, and Prometheus raised only tickets.

**Cause.** DeaddropNoGateway counted a gateway as working if it reached the replicas. Empty rounds commit, so DeaddropStalled was silent too.

**Fix.** A gateway exports `deaddrop_cut_off`, and the alert does not count one that has it set. The value comes from the gateway's regular probes of the workers, and `/readyz` already showed it.

**Tests.** The case "DeaddropNoGateway: one that reaches no worker does not count" in `deploy/prometheus/alerts_test.yml`.

**Cost.** One more series for each gateway.
