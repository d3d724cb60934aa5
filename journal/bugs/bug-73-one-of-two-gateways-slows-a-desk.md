# Bug 73: in a flood, one of two gateways could keep a desk behind

**Found by** the reviewer who tried to break the fix of bug 12.

**How it showed.** A review of [bug 12](bug-12-stolen-gateway-hides-boards.md) tried 20 ways to stall, on a fake clock. With two gateways, and boards that take 18 s of a 30 s period to download, a desk was 60 periods behind after 300 rounds.
It got every board, but in a real flood the gateways may evict them first.

**Cause.** A reader avoided the one gateway that had kept it longest. The stolen gateway stalled for a little less than the download takes, and hung up. So the reader avoided the honest one, and asked the stolen one first for every board.
There were other ways. The reader had to change gateway after each turn, and after each connection that a crowded gateway ended. And one wrong box, which takes no time to send, made it download a page twice.

**Fix.** A reader keeps a debt for each gateway (`session/debts.go`): the time spent on it, less one period for each board's worth of right pages. It asks the gateway with the least debt, and debts fall by a second in 20.
An honest gateway that keeps up has no debt, however large the boards are. When a page from several gateways is wrong, the reader remembers a digest of each one's share. The right page then shows which of them lied, and that one is charged a whole turn.
All of this depends only on the clock and on public bytes, for the reader opens no box.

**Tests.** `session.TestOneOfTwoGatewaysCannotKeepADeskBehindInAFlood`; `session.TestNoWayOfDelayingKeepsADeskBehindInAFlood`, with 11 ways to delay, two sizes of board, and honest gateways that are crowded or not.
The old reader failed about half of its 66 cases. In five runs of each, the new one ended at most two minutes behind.

**What we did not build.** Asking the other gateway in parallel would halve the speed of a desk whose own link is the limit, and let the stolen gateway use up that half.

**Cost.** A gateway that was slow once is avoided for up to about an hour, as before, but several now can be.

**What remains.** A stolen gateway can still take about a twentieth of a desk's time, which matters if boards take nearly a whole period. It is also asked whenever the others fail without sending anything, and when its word is needed to confirm an [expiry](bug-10-board-called-expired.md).
