# Bug 830: With a long period, nothing kept a TLS connection open behind a NAT

**Fixed,** and never released.

**Found by** reading commit 3c68a12d, which turned TCP's keep-alive probes off. We did not reproduce it behind a real NAT.

**Cause.** The reason for that change was that a client's own requests test its connection in each round. But a period can be an hour long, and the gateway sends no probes either. A NAT that forgets a connection after a few idle minutes would then drop the outcome, and the client would have to claim it, time out and dial in every round.

**Fix.** Probes begin after a minute of silence. A client that takes part in rounds of 30 s still sends none. The kernel times them from the last packet, so they do not depend on who talks.

**Tests.** `quiet.TestKeepAliveProbesBeginAfterAMinute` reads the socket's options. It replaces the test that demanded no probes at all.
