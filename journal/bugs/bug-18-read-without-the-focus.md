# Bug 18: a page without the focus marked a disappearing message as read

**Found by** the independent review of the page and hostile peers at commit 4cd39cd.

**How it showed.** The page was behind another window, with a conversation open. It notified its user of a new message, and also started the message's lifetime. A user who came back later found nothing.

**Cause.** Notifications went by `document.hasFocus()`, and marking as read by `document.hidden`, which most browsers leave false for a covered window.

**Fix.** The owner's page marks messages as read only while it has the focus and no dialog is open. Until it does, it withholds the text of a disappearing message, so that a lifetime still starts
when the text is first shown. A journalist's page, which marks nothing until the journalist acts, withholds it too.

**Test.** `web.TestAMessageIsNotErasedWhileThePageCallsItsReader`. Headless Chromium has no windows, so the test replaces `document.hasFocus`.

**Cost.** A journalist needs one click to read a disappearing message that arrives in an open conversation.

**A message between two readings.** The server read the contacts and then the messages. One that arrived in between was not counted as unread, so the page did not withhold it. The state now leaves out
messages that are newer than their contact's entry, and the next state has them. `web.TestAStateHoldsNoMessageThatIsNewerThanItsContact` shows it.

**What remains.** A page cannot tell that its user has walked away from a window that has the focus. There the message is shown, and its lifetime runs.
