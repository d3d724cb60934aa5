# Bug 105: draining a removed worker's successor took its copies away

**Found by** a developer, who read the fix of [bug 99](bug-99-removed-workers-data-has-one-copy.md).

**How it showed.** Only in a test. When too few of a round's own workers were left, its copies passed to workers that had been added since. An edition that drained those made others the holders at once.
If it drained both, nobody was asked who had the round's replies or its board.

**Cause.** `record.Holders` took those successors from the serving workers of the newest edition, so every edition could change them.

**Fix.** It takes them from each later edition in turn. A new edition only extends that order.

**Test.** `record.TestASuccessorStaysAHolderUntilItIsRemoved`, which `TestADrainedSuccessorIsReplacedAndStaysASource` has since replaced.

**Cost.** None.
