# Bug 11: an edition that was released late made committed boards unreadable

**Found by** the independent review of security at commit 4cd39cd.

**How it showed.** A corrupt operator signed an edition last, and released it after its first round. The edition changed position 1's shards. No gateway would then serve the boards of the rounds in between.

**Cause.** Gateways, readers and the workers' repair took a board's number of pages, and their largest size, from the round's edition. Nodes adopt a late edition for rounds that are over.

**Fix.** The outcome record now gives each page's size, and all three go by it, or by the [signed summary](bug-12-stolen-gateway-hides-boards.md) of it.
A late edition can also change the signing key. So a gateway checks its summaries again after each new edition, and has the replicas sign those that fail.

A review found that a passing read error during that check, or at start, dropped a good summary until the next edition. If the ledger had been replaced, the gateway could then not serve the board. It now keeps its copy in memory, and reads the files again in the next round.

**Tests.** `gateway.TestABoardOutlastsAFaultInItsSummarysFile`; `e2e.TestAnEditionThatIsReleasedLateLeavesCommittedBoardsReadable`; `gateway.TestASummaryIsSignedAgainAfterALateEdition`.

**Cost.** The outcome record has a new field, `PageBoxes`, and the answer to `/keep` has four more bytes. Position 1's replicas and workers must therefore be upgraded together.
After a late change of the key, the boards concerned cannot be read until the gateway has their new summaries, which it starts to fetch within a period.
