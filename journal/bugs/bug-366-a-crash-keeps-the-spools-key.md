# Bug 366: A crash after a change of passphrase kept the spool's old key

**Found by** An independent reading of the fix that changes the spool's key.

**How it showed.** If the desk stopped between the two steps, only the new passphrase worked, so the change looked complete. But an earlier copy of the store still opened all later boards in the spool.

**Cause.** Nothing recorded that the second step was due, and only another change of passphrase finished it.

**Fix.** Before the first step, the desk marks the spool's keys as changing. Every run finishes a marked change in the background. The new key is still drawn only after the store's key has changed.

**Tests.** `messenger.TestTheSpoolsKeyChangesAlthoughTheDeskStopsJustAfterItsPassphrase`.

**Cost.** One more write. After a refused change, the next run seals the spool again needlessly.
