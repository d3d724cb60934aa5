# Bug 275: a line sent over 16 long requests in a period

**Found by** an independent test of the clients, on real processes, at commit 0695a79b.

**How it showed.** Datagrams were blocked, and both gateways were killed. Three lines in four sent over 16 long datagrams within a period, and up to 23.

**Cause.** After failed dials, a client sends a datagram before each further one. While an onion waits, it dials every thirtieth of a period.

**Fix.** Those probes are at least a sixth of a period apart.

**Tests.** `core.TestProbesKeepToTheLimitOnLongRequests`.

**Cost.** Some dials after an outage have no probe, so a client may make a handshake that it could have spared.
