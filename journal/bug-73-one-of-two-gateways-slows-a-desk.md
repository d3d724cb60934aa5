# Bug 73: in a flood, one of two gateways can keep a desk behind

**State.** Open.

**How it showed.** A review of [bug 12](bug-12-stolen-gateway-hides-boards.md) tried 20 ways to stall, on a fake clock. With two gateways, and boards that take 18 s of a 30 s period to download, a desk was 60 periods behind after 300 rounds.
It got every board, but in a real flood the gateways may evict them first. With three or five gateways, or with boards that take 12 s, it was never more than ten periods behind.

**Cause.** A reader avoids the one gateway that has kept it longest. The stolen gateway stalls for a little less than the download takes, and hangs up. So the reader avoids the honest one, and asks the stolen one first for every board.

**Test.** `session.TestBugOneOfTwoGatewaysCannotKeepADeskBehindInAFlood`, which is marked as an expected failure.

**What was considered.** The reader could hold a failed attempt against a gateway more than a slow one. But crowded honest gateways hang up too, and the stolen one could then send every board slowly without being avoided. We have not built that.
