# Bug 321: one stolen gateway has every gateway's ticket key

**Open.**

**Found by** a review of the journal. [privacy.md](../../docs/privacy.md#stolen-ticket-keys) described it, and the known issues did not.

**How it shows.** A gateway's thief who is on a client's path reads about 12 hours of that client's datagrams, whichever gateway it uses, and so links its addresses. It can forge *accepted*, and denials in the names of two gateways, which breaks P34 and P81.
It opens no onion, and forges no reply. After the revocation, a client that reaches only the thief trusts it for up to seven hours, or over TLS until its certificate ends.

**Cause.** A client's key is derived from its ticket with a key that all gateways have. That is how any gateway honours any ticket (P33), so that a client whose gateway fails needs no handshake before the deadline.

**The attempt.** We gave each gateway its own key for deriving clients' keys, with no change to the messages. The test's check then held, and 15 other tests of the gateway failed, as did two of the simulator's.
Some fail only because their fixture issues one ticket for all gateways, but that is also what clients rely on. In the test in which half of the gateways fail, 400 of 2,000 uploads got in. A claim at a second gateway got no response, and a simulated client heard an outcome that its session never delivered.
We undid the change. It would not have been enough either: all gateways also share the handshake key, so the thief could read the Welcome that carries the client's key.

**Why it is not fixed.** With one ticket for all gateways, whatever lets the thief's gateway accept it also lets the thief derive the client's key. Each way out changes the protocol for every client:

- A key for each gateway needs a handshake at each change of gateway, which costs as much as 40 requests, just when a zone has failed. It gives up P33.
- A ticket with a part for each gateway does not fit into a datagram, and the gateway that makes it would still know every part.
- Signing each response costs a signature for each request, and a new version of the protocol.

**Two more attempts** are in [the decision on stolen keys](../stolen-keys.md#the-shared-ticket-key). An envelope under each gateway's own X25519 key needs no round trip, so the first way above is not the only one of its kind. It made a client's requests cost a gateway nearly three times as much, and a thief on the path still links a client, by dropping its datagrams until it tries the stolen gateway.
Believing only signed denials kept clients that an overload had left out from learning so.

A client that uses `--tls-only` or a proxy sends no datagrams, and authenticates each gateway by its own certificate.

**Tests.** `gateway.TestBugOneGatewaysKeyOpensNoOtherGatewaysTicket` is an expected failure.
