# Bug 1021: A vault kept the ID of a removed conversation

**Fixed.**

**Found by** an independent tester, a model, who read the fix of [bug 895](bug-895-an-erased-vault-leaves-its-locator.md).

**How it showed.** A source removed its conversation. For two weeks, or until a later opening, the vault still had that contact's ID, which is an HMAC of the conversation's ID under a key in the same vault. Somebody with the passphrase and the desk's conversations could so confirm which source this was.

**Cause.** A vault runs a messenger, which lists its recent removals. That list finishes a removal after a crash, and keeps an invitation or a knock from being used twice. A vault is saved whole, and takes neither.

**Fix.** A vault empties the list before it seals any state. That also cleans an older vault when it is next opened. The writes keep their sizes and times.

**Test.** `messenger.TestARemovedConversationLeavesNoIDInTheVault` searches the names and contents of all records. It failed without the fix.

**Cost.** None.

**What is left.** A vault still counts the knocks that it has sent, for the privacy budget. A messenger's store on disk needs the list, and keeps each ID for two weeks.
