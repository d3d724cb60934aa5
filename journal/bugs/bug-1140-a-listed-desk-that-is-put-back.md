# Bug 1140: A listed desk that was put back by hand published cancelled answers, and told nobody

**Open in part.** A desk cannot tell if it is not listed, or if the original published no block after the copy was made. Nor can any other store.

**Found by** an independent reviewer, a model, who saw that [bug 124](bug-124-two-stores-restored-together.md)'s argument does not hold for a listed desk.

**How it showed.** An answer was queued, the folder was copied, and the answer was cancelled. When the copy was put back, the source got that answer, and nobody was told that later messages might be missing.

**Cause.** Only `deaddrop restore` marked a store as restored.

**Fix.** A desk saves each issue before its block leaves, and the table serves the last block for 45 days. So a desk that reads a block of its own, for an issue that its store has never built, is an old copy. It then holds its queued messages, marks every conversation as restored, and seals its answers for the present issue, as after `deaddrop restore`. A desk that has missed a build waits for its first read, for up to a round, before it builds. If that read fails, a later one still shows the gap until the desk's own new block is served.

Unlike a restore, this revokes no journalist, since a lost record of the last issue looks the same, and would lock a newsroom out. So a journalist who was revoked after the copy has access again.

For any other store, we considered holding queued messages until the partner has confirmed the stream's position. But if no round passed between the cancellation and the rollback, nothing has left the machine, and the two histories agree. `TestBugAFolderThatIsPutBackSendsNoCancelledMessage` does just that. Only asking the user after every start would pass it, and then no queued message would ever leave by itself.

**Tests.** `messenger.TestAListedDeskThatIsPutBackPublishesNoCancelledAnswer` starts the desk in each round of an issue, and fails without the fix. `TestAListedDeskThatWasOnlyOffHoldsNothing` is its control.

**Cost.** One write for each conversation when it happens. A message that was written just after that start is held too. If the first read fails, a line or the first block can still carry a cancelled message.

**Verdict.** An independent tester, a model, put a listed desk's folder back on real processes, and it held the cancelled answer. Kills, an upgrade, and a return to the fourth release raised no false alarm. By reading, a corrupt table server cannot raise one either, since a head counts only if all three positions list it, but none was tried.
