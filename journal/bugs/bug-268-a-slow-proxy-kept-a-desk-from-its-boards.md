# Bug 268: a desk behind a slow proxy read no board

**Found by** an independent test of the clients, on real processes, at commit 0695a79b.

**How it showed.** A desk's proxy took 22 s for each connection, of the 30 s that the protocol allows. Its line connected, but it read no board, and so would have lost its tips after a day.

**Cause.** The reader always gave a dial 20 s. Had it waited, it would still have held the dial's time against the gateway, and could have dialed another for each board.

**Fix.** The limit doubles after a timeout, and then stays at twice what the quickest gateway took, up to a minute. A gateway's turn grows with it. The time that even the quickest gateway needs is nobody's debt.

**Tests.** `fetch.TestAReaderBehindASlowProxyCatchesUp`.

**Cost.** The second silent gateway in a row costs a reader 40 s, and any further one 60 s, where each cost 20 s.
