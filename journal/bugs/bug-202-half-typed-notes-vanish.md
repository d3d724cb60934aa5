# Bug 202: a note or a draft that was half typed vanished

**Found by** an independent test of the web page in Chromium.

**How it showed.** Esc, or deleting another note, emptied the field of a new note. A draft vanished with no word when a colleague restricted or removed its conversation.

**Cause.** A note's text lived only in its dialog, and the page dropped the drafts of conversations that it no longer had.

**Fix.** A note is a draft like any other. The drafts of a conversation that is gone are shown for five minutes, as when the page loses the desk.

**Tests.** `web.TestAHalfTypedNoteIsKept` and `TestARestrictionClosesTheDialogsAndShowsWhatWasBeingWritten` fail without the fix.

**Cost.** None.
