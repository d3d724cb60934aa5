# Bug 163: a failed `remove` erased the conversation at the next start

**Found by** a tester of the clients, on the real programs.

**How it showed.** The disk failed for a moment during `deaddrop remove`. The command failed, and the conversation went on. At the next start the contact was gone, with the messages that had been queued or confirmed since.

**Cause.** A write that fails may leave its value whole in one mirror, and recovery takes the newest whole value. The settings, which list the removed contacts, were not written again after a failure. The same held for `decline`, `lines` and the journalists' record, and for a backup made meanwhile.

**Fix.** The store keeps each record's last confirmed value in memory, and knows which records' writes have failed. `Undo` writes that value again, or finishes a failed deletion. The messenger calls it at once, then ten times a period, and when it closes. Until it has succeeded:

- the error and a warning say that the change may still take effect (`ErrUncertain`);
- a backup has the confirmed value;
- nothing is saved, and so nothing is confirmed, for a contact whose removal failed.

**Test.** `messenger.TestAFailedChangeIsUndone`, `TestNothingIsSavedForAContactThatTheNextOpeningWouldRemove`, `TestAnErrorWithoutDoubtMeansThatNothingChanged` and `store.TestFailedWritesAreUndone`. The first three fail if `Undo` writes nothing.

**Cost.** A second copy of the records in memory, which is erased when a record is replaced and when the store closes. A healthy disk gets no further writes.

**What was rejected.** Undoing the write in the one mirror that works: the other may be torn, so a power cut could then lose the record. Refusing all writes until the undoing has succeeded: one bad sector would stop every conversation.
