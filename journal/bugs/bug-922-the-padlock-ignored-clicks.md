# Bug 922: the padlock ignored hurried clicks

**Fixed.**

**Found by** an independent tester, a model, on the messenger's page in Chromium.

**How it showed.** A user closed a dialog with Escape, clicked the padlock 250 ms later, and clicked it three more times, 300 ms apart. The page stayed unlocked.

**Cause.** The guard of [bug 910](bug-910-a-double-click-sent-a-tip-to-another-newsroom.md) dropped the first click because a dialog had just closed, and each of the others as the second of a double click.

**Fix.** The guard leaves both pages' lock buttons alone. The site's *Lock without waiting* can lose a change, so it stays guarded.

**Test.** `web.TestThePadlockTakesEveryClick`.

**Cost.** A stray click can lock the page.
