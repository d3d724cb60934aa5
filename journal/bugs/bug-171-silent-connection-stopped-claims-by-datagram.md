# Bug 171: a client that kept a silent connection sent no Claim by datagram

**Found by** a tester of [bug 33's eighth fix](bug-33-overload.md), by reading. It was then shown on real processes.

**How it showed.** A client's path loses long datagrams, so it uses TLS. Its gateway hangs, and the other gateways answer datagrams but grant no connection. The client kept the silent connection for 48 periods, asked only there, and its reply expired meanwhile.
With one of two gateways paused for 30 rounds, 15 of 75 results were *expired*. With the fix none was, and the last came 4.8 periods late. Those are one run each.

**Cause.** During a handover all requests go on the old connection until a probe is answered. Probes are long, and such a path loses them all, although it would carry a Claim.

**Fix.** Once the connection has been silent for four periods, each Claim also goes to another gateway by datagram, as it does on a connection that the client has left. A client that uses only TLS, or a proxy, sends none.

**Test.** `core.TestAClientThatKeepsASilentConnectionAlsoClaimsElsewhereByDatagram` fails without the fix.

**Cost.** Such a client sends one more datagram with each Claim. That depends only on the connection's silence, and not on who talks.

**The tester of this fix found** a regression, with a unit test. A client remembered the keys of a request's last 32 attempts, so the copies by datagram pushed out those on the connection, and an outcome that came there 22 periods late was dropped.
It now remembers 32 for each transport (`core.TestClaimsByDatagramDoNotDisplaceThoseOnASlowConnection`), which can double that memory.
