# Bug 438: *Private notes* opened with the focus on *Delete…*

**Found by** an independent test of the web page in Chromium.

**How it showed.** If a note existed, what the user typed was lost, and a space asked to delete that note.

**Cause.** A dialog focuses its first control, and the list of notes comes before the field.

**Fix.** The field has the `autofocus` attribute.

**Tests.** `web.TestTheNotesOpenOnTheFieldForANewNote`.

**Cost.** None.
