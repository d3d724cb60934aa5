# Bug 117: replacing a healthy gateway in the guide's order cost clients a round

**Found by** a tester of the operator's tools.

**How it showed.** The guide said to publish the edition, revoke the old node, and stop it. For a gateway, up to 3 of 40 punctual clients were then told *not included* in that round.

**Cause.** We did not trace it. The revocation cuts the gateway off from the workers while it still takes uploads, which probably defeats its orderly stop.

**Fix.** The guide now says to stop a working node first. In that order the tester's case, on real processes, loses no round.

**Test.** `e2e.TestTheGuideStopsAGatewayBeforeItIsRevoked` checks only the guide's words. `bench.TestChangeGateway` shows that an orderly stop costs no round.

**Cost.** The position has one gateway fewer for a little longer. Revoking a gateway that still runs, as after a theft, can still cost its clients a round.
