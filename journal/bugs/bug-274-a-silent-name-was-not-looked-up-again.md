# Bug 274: clients kept a silent gateway's old IP address

**Found by** an independent test of the clients, on real processes, at commit 0695a79b.

**How it showed.** New machines took over the gateways' names, one at a time. Datagram clients lost one or two rounds, and then all used TLS.

**Cause.** The socket kept a name's address for ten minutes, however long that was silent.

**Fix.** A datagram to an address that has not answered the last one starts a lookup, at most every two seconds for each name.

**Tests.** `session.TestASilentNameIsLookedUpAgain`.

**Cost.** More DNS queries while datagrams are lost. They depend only on what the network does.
