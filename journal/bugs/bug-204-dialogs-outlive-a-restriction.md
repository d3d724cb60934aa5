# Bug 204: an open dialog outlived a restriction, and a stale one lifted it

**Found by** an independent test of the web page in Chromium.

**How it showed.** A journalist still read a conversation's notes after a colleague had restricted it. The owner saved an unchanged "Who can read" that had been opened earlier, and so lifted a restriction.

**Cause.** Nothing closed a conversation's dialogs when it went away. Saving the readers overwrote them, whatever had happened since the dialog opened.

**Fix.** The dialogs of a conversation are emptied and closed when it goes. The page sends the readers that it showed, and the desk refuses the change if they are no longer the present ones.

**Tests.** `web.TestARestrictionClosesTheDialogsAndShowsWhatWasBeingWritten` and `TestAStaleDialogDoesNotLiftARestriction` fail without the fix.

**Cost.** None.
