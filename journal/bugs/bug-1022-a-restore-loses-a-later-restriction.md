# Bug 1022: A restore loses a restriction that was set after the backup

**Open.**

**Found by** an independent tester, a model, as a lead.

**How it shows.** A desk is backed up, and a conversation is then restricted to Ana. The backup is restored, which revokes every journalist. The owner adds Ben again, and he sees the conversation. That breaks P98.
By the code, the same holds for a reader who was taken off later, and for a later tip that the restored desk reads from the boards again. We tried only the first case.

**Cause.** The restriction was only in the store that is gone.

**Why it is not fixed.** A restored desk cannot know which conversations were restricted later. It would have to show only to its owner every conversation of the backup, and every knock from before the restore, until the owner has chosen their readers again.
A desk can have thousands, so that needs a way to confirm them all at once. It would also end the documented return of assignments after a restore. We have not built it.

**What to do.** After a restore, restrict those conversations again before you add any journalist who must not see them.

**Test.** `messenger.TestBugARestrictionOutlastsTheRestoreOfAnEarlierBackup` is an expected failure.
