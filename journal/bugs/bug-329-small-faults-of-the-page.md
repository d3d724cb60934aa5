# Bug 329: a reload could undo the padlock, and five smaller faults of the page

**Found by** an independent test of the web page.

**How it showed.** A reload just after pressing the padlock left the page unlocked. *Only knock* left a typed tip out of its conversation, where it was offered to the next desk. A name that was too long was refused in a dialog with no field for it. A time that was rounded to the hour was shown as exact. An export left out notes without saying so. A conversation could be assigned to a journalist who could not read it.

**Cause.** The lock waited for the drafts to be saved, and only the page knew that it was due. The others are separate omissions.

**Fix.** The page notes the lock in its history entry until the server confirms it, and repeats it after a reload. The typed tip becomes the conversation's draft. The name is checked in its own dialog. The time is followed by "or later", and the export says what it omits. Only a reader can be assigned, and anyone else counts as nobody.

**Tests.** `web.TestAReloadDoesNotUndoThePadlock`, `TestOnlyKnockingKeepsTheTypedTipInItsConversation` and `TestARoundedTimeIsNotShownAsExact`, and `messenger.TestOnlyAReaderIsResponsibleForAConversation`. The export's sentence has no test.

**Cost.** A script that assigns a restricted conversation before it adds the reader must swap the two steps.

**Left as they are.** A revoked reader's name stays on a restriction, so that access can be given back after a restore. A declined source is not offered another knock sooner, because it is never told of the decline. A card is not offered after a restart, because storing it would show whom the user means to write to. The parser's reason for refusing a file stays in English, after a translated sentence. Of two journalists who accept at once, the second gets an error. Closing the tab before it says *Locked* can still leave the page unlocked.
