# Bug 256: commands said that a failed post or tip was posted, and that an erased message was saved

**Found by** independent tests of waiting answers and of the messenger.

**How it showed.** With every round aborting, `post --receipt --wait` and `post --renew --wait` said "It is posted", and `knock --tip --wait` exited 0 with 7 of 59 pieces posted. `send --wait` waited to its limit for a message whose contact had been removed, and then called it saved.

**Cause.** Each command took the absence of a failed message for success. A post without a message left no trace when it was given up, and an answer made a contact *active* whatever had become of its tip.

**Fix.** A conversation records how its latest post ended, which `offline.postFailed` shows. A wait for a tip succeeds only if that is posted or delivered, and a wait for a message ends when it is erased.

**Tests.** `appcmd.TestAWaitForAPostWithoutAMessageSaysWhetherItFailed`, `TestAnAnswerDoesNotMakeAFailedTipPosted`, `TestAWaitEndsWhenItsMessageIsErased` and `messenger.TestARenewalThatEndsEarlyBlocksNoOther`.

**Cost.** A source's record has one more optional field, which is saved in the writes that it makes anyway.
