# Bug 893: A vault with two conversations could fail to read one's answers, visit after visit

**Fixed.**

**Found by** an independent tester, a model, at 358ee502.

**How it showed.** A source with two tips came six times, and never saw the answer to the second. There was no warning, and there were two causes.

1. The turn is stored only as the row that the vault points to. After a read that opened nothing, the vault moved the turn in memory, and said *saved* at once. A source who then locked it read the same row next time.
2. If a conversation's desk had no block, the read was stored with a locator of zeros. The vault found no conversation for that, and began again at the first, which could be that very one.

The page also called the other conversation *not yet confirmed*, although nobody had looked.

**Fix.** `Vault.aim` is the one place that decides what is read next, and the vault is not saved until that pointer is stored. It stays with a conversation until that has been read, so a read that cannot be opened no longer resets the turns.
The reader stores the locator that it chose, whether or not the block was served. `VaultConversation.AwaitsTurn` says that the last read was another conversation's.

**Test.** `messenger.TestEveryConversationGetsItsTurnInShortVisits`, with a desk that leaves the request and one that has no block. Both failed before, and the second still fails with only the first cause fixed.

**Cost.** With several conversations, locking after a read waits for up to a round.

An independent tester, a model, then tried 62 short visits with up to three conversations under random faults, and all 16 answers were shown.
