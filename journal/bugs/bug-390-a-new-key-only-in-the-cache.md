# Bug 390: After a failed change, the passphrase that worked changed back at a power cut

**Found by** An independent test of the fix of bug 385.

**How it showed.** The sync of the key file failed during a change of passphrase. The running messenger then accepted only the new one. After a power cut, only the old one opened the store.

**Cause.** The messenger found the new key in the cache, took that copy for saved, and wrote only the other.

**Fix.** It writes both copies again, and confirms no write until it has.

**Tests.** `store.TestANewKeyWhoseSyncFailedIsWrittenAgain`.

**Cost.** None.
