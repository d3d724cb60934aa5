# Bug 178: `dismiss` cleared a notice that the user had not seen

**Found by** a tester, by reading. A developer then reproduced it.

**How it showed.** A request to dismiss one notice cleared another. So a warning that a store had been copied was lost if it came between the reading and the dismissing. That is up to 3 s on a journalist's page, and any time between two commands.

**Cause.** The request named only the contact.

**Fix.** The page sends the text that it shows, and the messenger refuses if it would clear anything else. The text is padded, because a journalist's tunnel can be watched.
The command cannot know what the user has read, so it prints the notice on standard error, and dismisses exactly that.

**Test.** `appcmd.TestNoNoticeIsDismissedUnseen`.

**Cost.** If the notice changes at that moment, the user must dismiss it again.
