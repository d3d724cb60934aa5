# Bug 42: a page that had stopped kept wiped and expired messages, and could not be locked

**Found by** the independent review of the page and hostile peers at commit 4cd39cd.

**How it showed.** After a desk was wiped, each journalist's page kept the list and the open conversation. After Ctrl-C, a disappearing message stayed on the page, and the padlock did nothing.

**Cause.** A page that loses its server stops for good, because another program may take the port. It kept its last state, and only the server could tell it to drop that. A wiped desk no longer knows a journalist's address, so that page only stopped.

**Fix.** A page drops every conversation when it stops, and closes its dialogs. It shows the user's drafts, without names, for five minutes or until the user clears them, since they may have no other copy.
A journalist's page whose address the desk no longer knows drops its drafts too. The padlock hides everything before it asks the server, so it also works if the server is suspended or gone.

A review found that the page then said *Locked* before the server had locked. If the server was slow, a user who closed the tab left the store open. The page now says *Locking…*, and asks to be kept open,
until the answer has come (`web.TestThePageSaysLockedOnlyOnceTheServerHasLocked`).

It also found that a server which had begun to stop could still say that it was running. The page took that for a lock, and dropped the drafts that it should have offered
(`web.TestAServerThatIsStoppingIsNotTakenForALockedOne`).

**Tests.** `web.TestAWipeClearsTheJournalistsPages`, `TestAWipeClearsAJournalistsDraftToo`, `TestAMessageDisappearsFromAPageThatHasStopped`, `TestThePadlockHidesAPageThatHasStopped`,
`TestThePadlockDoesNotWaitForTheServer` and `TestAPageThatHasStoppedKeepsOnlyItsDraftsAndNotForLong`.

**Cost.** A journalist whose tunnel breaks cannot go on reading until it is back.

**What remains.** A page that cannot hear its server at the wipe clears itself only when it notices the silence (bug 24), and its drafts five minutes after that.
