# Bug 156: a removed line's record could be written while it was being deleted

**Found by** a tester of the clients, by reading the code.

**How it showed.** Only in a test that forces the timing: after the number of lines was lowered, the record of a removed line's dummy contact was back in the store.
By reading, such a write can also land in pages that the store has just freed and given to another record, and so destroy that one. We did not provoke that.

**Cause.** The background work lists the dummy contacts, and then saves those that are due. `SetLines` deleted a dummy's record without its lock, although the store forbids a write at the same time as a deletion.

**Fix.** The dummy is first marked as removed, under its lock, as a real contact is.

**Test.** `messenger.TestARemovedLinesDummyIsNotSavedAgain`.

**Cost.** None.
