# Bug 21: a tip was *delivered* although the desk lacked it

**Found by** the independent reviews of the messenger and of the recorded defects at commit 4cd39cd.

**How it showed.** A desk that was restored from a backup made between accepting a source and receiving its whole tip lost the tip. The source still showed it as delivered, and nobody was told. Separately, if two copies of a desk answered one knock, position 3 could mark a tip as delivered by flipping two bits.

**Cause.** The desk confirmed a tip with a byte in its hello. A hello is not enciphered, and is outside both streams, whose positions are all that reveals a restore.

**Fix.** A desk that has the whole tip counts it as the first piece of the source's stream. The confirmation is then the ordinary acknowledgement in each enciphered frame. After a restore that loses the tip, that acknowledgement moves back, both users are notified, and the source marks the tip as possibly missing, like any other message. The tip's record has a derived ID, so the desk skips it if a restored source sends it again.

**Tests.** `messenger.TestATipThatARestoreHasLostIsMarkedForItsSource` and `messenger.TestATipThatARestoreHasLostIsSentAgainOrMarked`. In `convo`: `TestAnAlteredHelloDoesNotMarkATipDelivered`, `TestATipIsConfirmedByTheFirstAcknowledgement`, `TestAMessageThatWasCancelledBehindATipIsWithdrawn` and `TestARestoredSourceDoesNotMakeItsTipShowTwice`.

**Cost.** A tip is shown as delivered one or two rounds later. The conversation protocol changed, as part of version 4 of the client protocol. Stores and cards are unchanged, and a confirmation that an earlier version saved is converted when it is loaded. A tip that an earlier version had already marked as delivered is not covered.

A review stopped the earlier version at 129 points of a tip and its conversation, and went on with this one. No message was lost or repeated, but if the upgrade fell between that hello and the next frame, both users were told of a restore, and that someone else might have a copy. The source now accepts the desk's position in that case (`convo.TestAnUpgradeJustAfterATipWasConfirmedIsNotTakenForARestore`). A copy that has cancelled the tip still learns of the restore (`convo.TestACopyThatCancelledAConfirmedTipLearnsOfTheRestore`).

**Not chosen.** A MAC in the hello stops the forgery, but does not reveal a restore. A piece in the desk's own stream reveals the restore, but needs a second mechanism to tell the source that it was the tip that was lost.

A second review found that a tip which the earlier version had written was shown twice if its source was later restored from a backup, because its record had a random ID. The ID is now replaced when the conversation is loaded, if no piece of the stream can have left (`convo.TestARestoredSourceDoesNotMakeAnEarlierVersionsTipShowTwice`).
