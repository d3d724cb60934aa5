# Bug 10: desks were told that a board had expired while three gateways had it

**How it showed.** One worker with a page was removed. The other came back with an empty disk, and so did one gateway. In the simulator, 11 of 40 desks were then told that the board was no longer kept.

**Cause.** Any gateway said *expired* if the workers lacked a page, and a reader took that as final.

**Fix.** Within a board's day, only its two home gateways say *expired*. A reader believes it only if both say so, and it has tried four gateways in all. The other two cover a home that is stolen, or new.

A review found that a gateway counted as tried even if the desk could not connect to it, so a moment offline could lose the board. Now only one that says *expired* or hangs up counts.

**Tests.** `session.TestAGatewayThatCannotBeReachedConfirmsNoExpiry`; `sim.TestABoardOutlastsARemovedWorkerAndOneEmptyDisk`; `session.TestABoardHasExpiredOnlyIfNoGatewayThatIsAskedHasIt`.

**Cost.** A board that really has expired takes up to four connections, where it took one to three. While one of its homes is down, or any gateway in a network of at most four, the desk keeps asking for it.
We did not make the reader ask every gateway: after a flood, that would be 120 handshakes for each of a day's 2,880 boards.

A second review found that a gateway which only timed out counted as lacking the board too. It no longer does (`session.TestASilentGatewayConfirmsNoExpiry`).

**What remains.** A crowded gateway hangs up just as one that lacks the board does. If both homes say *expired*, two crowded gateways therefore confirm that, although they may have the board.
`session.TestBugACrowdedGatewayConfirmsNoExpiry` shows it, as an expected failure.
