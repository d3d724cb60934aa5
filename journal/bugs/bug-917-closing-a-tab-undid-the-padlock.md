# Bug 917: closing the tab before it said Locked left the page unlocked

**Fixed.**

**Found by** the independent tester of [bug 329](bug-329-small-faults-of-the-page.md), a model. That fix covered only a reload.

**How it showed.** A user pressed the padlock and closed the tab at once. Whoever opened the address next saw the messages.

**Cause.** The lock waits for the drafts to be saved, and a page that has closed sends nothing more.

**Fix.** The one request that a closing page sends now carries a lock that is under way. The server saves its drafts, and then locks.

**Tests.** `web.TestClosingATabThatIsLockingLocksThePage` and `TestAJournalistsClosingTabCannotLockTheOwnerOut`.

**Cost.** None. A browser that is killed sends nothing, so the page still asks the user to wait. A page that has lost its server still shows its drafts for five minutes, since it cannot tell a wipe from a crash, and they may have no other copy.
