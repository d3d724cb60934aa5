# Bug 25: a restored store called a delivered message cancelled, and omitted a warning

**Found by** the independent review of the messenger at commit 4cd39cd.

**How it showed.** A backup held a queued message, which the original store then delivered. Cancelling it after a restore was shown as certain. Separately, `restore` put no notice on a conversation whose partners had not met when the backup was made, although that one usually cannot go on.

**Cause.** Cancelling trusted this copy's progress. `restore` marked only active conversations.

**Fix.** A contact records where in its messages the latest known restore lies. `restore` sets that, and so does the partner's evidence that this store was rolled back. A cancelled message from before that point is shown as one that may have arrived. Every conversation that has not expired gets a notice, with a sentence of its own if the partners had not met. A restored desk no longer promises that a missing tip will come again.

**Tests.** `messenger.TestARestoredStoreDoesNotCallADeliveredMessageCancelled`, `messenger.TestARestoreWarnsOfAConversationFromBeforeTheMeeting` and `messenger.TestATipThatARestoreHasLostIsMarkedForItsSource`.

A review found that a restored request still got no notice. If the original store had accepted it, accepting it again left the desk waiting for ever, and it was told only after a day. The store now records when it was restored, and accepting an earlier knock adds the notice (`messenger.TestARestoredDeskWarnsOfARequestThatItMayHaveAccepted`).

**Cost.** The doubt also falls on messages that were cancelled before the backup, and never lifts, so the page now lets the user delete such a message. A folder that was copied back by hand is identical to the original, so nothing can tell it of the restore until it hears the partner.
