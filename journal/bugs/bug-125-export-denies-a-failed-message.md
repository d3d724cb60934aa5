# Bug 125: an export said "not delivered" of a failed message that may have arrived

**Found by** reading the code.

**How it showed.** After a restore, a message fails if the partner may have had it already. The page's export called it "not delivered". So it did a message that was queued in a backup from before the meeting, which the original store may have delivered.

**Cause.** The fixes of [bug 67](bug-67-export-not-delivered.md) and [bug 93](bug-93-export-denies-a-queued-message.md) took both states to mean that the message had never left.

**Fix.** The export says "failed, and never confirmed" of every failed message. A message that was queued in such a backup has `mayHaveArrived`, and is exported as "not confirmed yet".

**Tests.** `web.TestAnExportDoesNotDenyWhatARestoreHasSetBack` and `messenger.TestAQueuedMessageInABackupFromBeforeTheMeetingMayHaveArrived`.

**Cost.** None.
