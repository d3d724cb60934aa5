# Bug 892: A visit that began offline stored nothing, and could not lock

**Fixed.**

**Found by** two independent testers, both models, at 358ee502.

**How it showed.** A source opened its vault while the gateways were out of reach, removed a conversation and wrote a tip. Ten rounds later neither was saved, so the site stayed at *Locking…*. The next visit had the old conversation, and not the tip.

**Cause.** The reader called and stored its vault only when its line stored its own record. A line stores nothing until it has had keys, while its clock is disputed, and while it waits for a round after its clock has been set back.

**Fix.** `Reader.keepVault` looks once a period whether the line is connected and has just stored its record. If not, it calls the vault and writes both copies itself. That depends on the network and the clock, and is the same for a reader without a vault.

**Tests.** `messenger.TestAVisitThatBeginsOfflineStoresItsChanges` and `reader.TestAnOfflineReaderWritesItsVaultInEachRound`. Both failed before.

**Cost.** While a line is in trouble and still stores its record, the copies are written twice a round, which is 256 KiB more.

An independent tester, a model, then tried three sources beside three readers through an offline start, paused gateways and a failing disk. Every change was saved, each tip arrived once, and the two kinds wrote alike.
