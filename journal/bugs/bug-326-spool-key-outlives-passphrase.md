# Bug 326: a new passphrase did not change the spool's key

**Found by** an independent test of privacy, by reading the code.

**How it showed.** A copy of a desk's store from before the change, with the old passphrase, opened the spooled boards of any later copy.

**Cause.** The spool's key was the store's salt, which never changes.

**Fix.** A change of passphrase draws a new key for the spool, saves it beside the old one, seals each file again, and then drops the old one. Until the first change, the salt is the key, so existing spools open unchanged. A new passphrase that equals the old one is refused, since it would protect nothing.

**Tests.** `messenger.TestANewPassphraseChangesTheSpoolsKey` and `TestAPassphraseIsNotChangedToItself`.

**Cost.** A change rewrites the spool, of up to 8 GiB in a flood, and needs room for one of its files. If that fails, the command says that the passphrase is changed and must be changed again.
