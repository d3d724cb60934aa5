# Bug 146: a change of passphrase failed with a plain error, although the new one was in force

**Found by** a tester of the clients, on the real programs.

**How it showed.** The key file's sync failed during `deaddrop passphrase`. The command printed only the disk's error, and the old passphrase no longer opened the store. A user who then discarded the new one had lost the store.

**Cause.** The first copy of the key had been replaced by then. After a failed sync nobody can know which passphrase the disk will hold, and the error did not say so.

**Fix.** The error says that either may open the store, and to keep both.

**Test.** `store.TestAFailedChangeOfSecretSaysThatEitherMayWork`. It does not compile against the code before the fix, which had no way to inject a failed write.
With that way kept and the old error put back, it fails: "the new passphrase is in force, and the error is the sync failed".

**Cost.** None.

**What was rejected.** Writing the old key back would need the same failing disk, so the outcome would still be unknown.
