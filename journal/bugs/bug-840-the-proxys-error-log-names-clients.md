# Bug 840: The manual's nginx block logged clients' addresses

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** While a gateway was down, nginx wrote each client that dialled to its error log, with its address and time. Two outages gave two lists to intersect.

**Cause.** The block turned off only the access log. The advice for the site's host had the same gap.

**Fix.** The block discards the error log too, and turns off TLS session tickets, by which a proxy could link a browser's connections. Those lines stand outside `location`, so they also cover failed handshakes and other paths.

**Test.** `commands.TestTheManualsProxyLogsNothing` reads the block. The tester's script, which runs it in nginx, no longer finds the address.

**Cost.** An operator loses the proxy's error messages for that server.
