# Bug 378: a gateway that served nobody silenced DeaddropGatewaysFull

**Found by** an independent test of the operators' tools, on real processes, at commit 5bb048d4.

**How it showed.** Both gateways in service had all their slots taken. A third ran ahead of its edition, and the alert did not fire.

**Cause.** The rule added up the slots of all gateways.

**Fix.** It leaves out the slots of those that are out of service.

**Tests.** A case of `monitoring.TestPromtoolAcceptsTheRules`.

**Cost.** Operators must load the new `alerts.yml`.
