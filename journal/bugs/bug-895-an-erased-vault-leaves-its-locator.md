# Bug 895: An erased vault left its conversation's locator in the storage

**Fixed.**

**Found by** an independent tester, a model, at 358ee502.

**How it showed.** A source removed its conversation, or chose a new passphrase, and left once the vault was saved. The first passphrase still opened the record `issue`, which had the conversation's locator and its desk's key.

**Cause.** Only a read rewrites that record. It was sealed to a key that came from the passphrase and the salt alone, and a new vault kept the salt.

**Fix.** The private key for reads is now random, and is kept inside the vault. Each creation and removal draws a new one, which erases the stored read without a write that would show a vault's use.
A read is sealed for the state that chose its row, so one that is under way during a removal is erased too. An open vault remembers its earlier keys, so that such a read still reaches another conversation.

A vault of 358ee502 has no such key. Its first opening takes the stored read with the derived key, and then draws a key and a new salt. So does every creation, since the vault that it replaces may be an old one.
The state's layout has not changed.

**Tests.** `messenger.TestAnErasedConversationLeavesNoLocator` searches the storage with every key that a passphrase gives. It fails if a removal keeps the key, and if a read is sealed for the newest state.
`released.TestAReleasedVaultOpensWhole` and `released.TestThePassphraseAloneNoLongerOpensAReleasedVaultsRead` use a storage that 358ee502 made.

**Cost.** Creating a vault runs Argon2id twice, and so does the first opening of an old one. 358ee502 still opens the vault afterwards, but not its last read.

An independent tester, a model, then tried eight copies of a vault of 358ee502, each killed twice as it saved, and a return to that release. Nothing was lost. A later change had broken every removal, which is [bug 899](bug-899-removing-crashed-a-vault.md).
