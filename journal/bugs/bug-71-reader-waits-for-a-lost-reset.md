# Bug 71: a desk waited 20 s for each board that a gateway lacked, if the gateway's reset was lost

**Found by** a developer, in a run of the messenger's audit.

**How it showed.** The messenger's audit failed with seed 9521: one conversation's messages had not all arrived at the end. After position 1's ledger was replaced, the desk took 20 s for each of the rounds
that were lost with it, and fell 49 boards behind. It met a source before it had read the last pieces of that source's tip. The tip was therefore sent again after the first renewal of the keys, 35 rounds later.

**Cause.** After the first fix of [bug 10](bug-10-board-called-expired.md), a gateway that was not a lost board's home hung up, and a reader had to hear from it. A gateway closes its sockets with a TCP reset.
TCP sends a reset only once, and the audit's proxy does not pass it on, so the reader waited for its timeout.

**Fix.** A gateway that lacks a board first ends the connection inside TLS, with `close_notify`, and gives the reader a second to hear that. The audit is unchanged.
Every gateway now says *expired* about a board that it has lost for good, so this is needed only for one that it lacks for the moment.

**Tests.** `gateway.TestALostResetDoesNotKeepAReaderWaiting`; `gateway.TestAGatewayThatLacksABoardForNowEndsTheConnectionInsideTLS`.

**Cost.** Such a connection gets one more short record, and keeps its place among the gateway's readers for up to a second more. The frames of the protocol are unchanged.

**What remains.** A reader that a crowded gateway disconnects still gets only the reset. A desk that is behind on the boards for any other reason gets an accepted source's tip in the slower way.
