# Bug 352: the page said "Connected" while every round was missed

**Found by** an independent test of the clients.

**How it showed.** After 38 rounds without position 3's replicas, only a tooltip said that rounds were lost.

**Cause.** The status line knew only of aborted rounds.

**Fix.** It says "Last round lost" after any other outcome that carried nothing.

**Tests.** `web.TestThePageDoesNotSayConnectedWhileRoundsAreMissed`.

**Cost.** None.
