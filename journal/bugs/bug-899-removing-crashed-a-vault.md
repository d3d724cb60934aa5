# Bug 899: Removing a conversation crashed a vault's program

**Fixed** in 39985f61. No release had it.

**Found by** an independent tester, a model, at 9e6abe4c.

**How it showed.** `Vault.Remove` always panicked, so a source could neither erase a conversation nor make room.

**Cause.** Since 19e44ec0 a removal draws on the store's slack, and a vault has no store. The tests that remove a vault's conversation failed, but they need the tag `full`.

**Fix.** `Store.Urgently` only calls the write if there is no store. A vault already keeps a margin for removals.

**Test.** `messenger.TestAVaultRemovesAConversation`, which needs no tag.

**Cost.** None.
