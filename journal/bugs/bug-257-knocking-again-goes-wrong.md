# Bug 257: a repeated knock never left if the conversation was parked, and sent no request during an addition

**Found by** an independent test of waiting answers.

**How it showed.** After `park` and `knock --again`, no knock left, and every post was refused for good. During an addition, `knock --again` succeeded, but the desk saw no request.

**Cause.** `KnockAgain` only allowed more tries. Nothing gave them a line, posts waited for them, and during an addition they carried that addition's note.

**Fix.** A repeated knock borrows a line, as a post does, and is refused during an addition. Once the desk has answered, a post ends a knock or a tip that was parked half way, which also releases the stores that are stuck.

**Tests.** `messenger.TestAParkedSourceCanKnockAgain`, `TestAKnockThatWasParkedBlocksNoPost` and `TestKnockingAgainIsRefusedDuringAnAddition` fail without the fix.

**Cost.** `knock --again` on a parked conversation now fails if no line is free.
