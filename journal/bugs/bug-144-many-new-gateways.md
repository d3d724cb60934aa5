# Bug 144: adding many gateways at once got TLS clients refused as *full*

**Found by** a tester of the core, by reading, and then shown in a test of one gateway.

**How it showed.** An edition went from 2 gateways to 10. In its first round, an old gateway that still had half the capacity on open connections admitted 30 of their 45 uploads. There was no flood.

**Cause.** The quota shrinks as soon as the edition begins, here to a ninth of the capacity, and a gateway admits at most three quotas. Datagram clients move at once, but TLS clients move over four rounds, because each needs a handshake.

**Fix.** For the edition's first 8 rounds, the new gateways lend the old ones part of their quota for open connections (`netconf.Network.ConnectionQuota`). Every gateway computes that from the two editions.
The sum is unchanged, and so are `max_uploads` and all the sizes that follow from it. An edition that at most doubles the gateways lends nothing.

**Tests.** `gateway.TestManyNewGatewaysGetNoOpenConnectionRefused` and `netconf.TestConnectionQuotasCarryTheOldGatewaysClientsWithinMaxUploads`.

**Cost.** If those rounds are flooded, fewer open connections at the new gateways are exempt from the draw.

**Rejected.** Keeping the old quota for those rounds would raise `max_uploads`, and with it the limits that other positions and clients check. Moving all TLS clients at once would put all their handshakes into one round.
