# Bug 179: the page exported a disappearing message without starting its lifetime

**Found by** a tester, by reading. A developer then reproduced it.

**How it showed.** A message arrived while the export's dialog was open, and the window then lost the focus. The saved file had the message, and the store kept it with no timer until the user came back to the conversation.
The documents promise that its lifetime runs from when it is first shown. `deaddrop export` did start it.

**Cause.** The page marks messages only while no dialog covers them, and its export marked nothing.

**Fix.** After it has handed the file to the browser, the page marks those messages as shown, as the command does. They still count as unread.

**Test.** `web.TestAnExportStartsTheLifetimesOfWhatItHolds`.

**Cost.** The page cannot tell if the user cancels the browser's own dialog, so the lifetimes start then too.
