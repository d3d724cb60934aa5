# Bug 240: one table server that lagged made every answer unreadable

**Found by** an independent test of waiting answers.

**How it showed.** The disk of one table server of six hung. A source could not read a published answer for 17 issues, while `status` showed the table as served in all positions. A slow link or a one-way cut did the same.

**Cause.** A server proposed the newest block that another zone of its own position had, however old. The lagging server still listed its old blocks, so its position logged those, and no block was common to all three.
Also, a server that could not reach its sibling waited as long as one that could reach nobody, so the second could log its stale manifest first.

**Fix.** A block counts as copied if any server outside the zone has it, in any position. A server that has caught up with both other positions proposes one step before one that has not.
The lagging server then lacks the logged block, so it refuses reads and is not ready. `status` also reports a position whose servers have copied from no other for a whole issue.

**Tests.** `table.TestOneServerThatLagsMakesNoAnswerUnreadable` fails without the fix for a hung disk, a slow link, a server that cannot call, and one that neither calls nor answers its peers, as in a pause.
`TestABlockThatCannotBeCopiedIsNotProposed`, `TestAServerSaysThatItCopiesFromNoOtherPosition` and `status.TestItIsAProblemIfNoTableServerCopiesFromOtherPositions` cover the rest.

**Cost.** A logged block may be on only one server of a position. If that one fails, the others fetch the block from another position before they answer.
