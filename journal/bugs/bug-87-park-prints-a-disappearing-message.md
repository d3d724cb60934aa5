# Bug 87: `park` printed an unread disappearing message without starting its lifetime

**Found by** a tester of the clients, on the real programs.


**How it showed.** With `--json`, `park`, `resume` and `dismiss` printed the whole text of an unread disappearing message. Four lifetimes later it was still stored.

**Cause.** Every command that changes a contact prints that contact, with its last message, and marks nothing. The page's list had [the same bug](bug-44-list-shows-disappearing-messages.md).

**Fix.** Those commands leave out the text of a received message whose lifetime has not started. Starting it would also start the lifetimes of earlier messages, which were not printed.

**Test.** `appcmd.TestAChangeToAContactPrintsNoUnreadDisappearingMessage`.

**Cost.** A script must use `inbox` to get that text.
