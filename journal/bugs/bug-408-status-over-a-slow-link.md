# Bug 408: Over a slow link, `status` invented faults of the gateways

**Found by** an independent test of the operators' tools, at commit 56c41323.

**How it showed.** From a round trip of 280 ms, `status` said that no gateway answers by UDP. At 750 ms it said that they had no key for tickets, and that the position was stalled. No client lost a round.

**Cause.** Trying a gateway took eight round trips in a row, within one limit of 2 s. The step at which time ran out was reported as broken. The question about the disk had 1 s for three round trips, so a full disk could be missed too.

**Fix.** The 2 s cover only the handshake, and each later step has 4 s. A gateway that does not answer a greeting is shown as silent.

**Tests.** `survey.TestAGatewayIsNotBlamedForTheCallersClockOrLink` and `survey.TestAGatewayThatFallsSilentHasGivenNoAnswer`.

**Cost.** Where a firewall drops datagrams, `status` takes about 4 s instead of 2.
