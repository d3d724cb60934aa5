# Bug 402: A zone's failure could make boards unreadable

**Found by** an independent test that checked its record of clients' requests under faults, at commit 56c41323. The second release has the same code.

**How it showed.** Of three gateways, two were in one zone. The third's disk was full for two periods. Much later, with every node ready, the zone of the first two failed. Five committed boards then got 404, and a desk's reader stopped at round 2 while round 54 committed. That breaks P80 and P43. The workers still had the boards.

**Cause.** A board's two homes are gateways with consecutive numbers, whatever their zones. Every other copy is extra. A full disk or a flood of knocks removes extra copies, and they are fetched again only after a restart.

**Fix.** If both homes share a zone, a deputy in another zone keeps the board as they do (`board.Keepers`). The gateways of the other zones take turns at that. Readers ask the deputy with the homes, and `doctor` counts its boards. The homes are unchanged, so earlier clients still find them.
Fetching extra copies again once there is room would not have helped after a flood, or while the disk is full.

**Tests.** `mirror.TestGatewaysInTwoZonesKeepEachBoard` and `config.TestAGatewaysDiskIsSizedForTheBoardsThatItKeeps`. The original case failed on real processes before the fix, and passes with it. The reader's preference for the deputy has no test of its own.

**Cost.** None if no neighbours in the list of gateways share a zone. Otherwise a day's flood needs up to half as much disk space again in all, and more than that on the gateways of a small zone.
