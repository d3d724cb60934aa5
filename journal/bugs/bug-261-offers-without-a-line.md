# Bug 261: posts and times were promised although there was no line for them

**Found by** independent tests of waiting answers and of the web page.

**How it showed.** `canPost` was true, and `post` then failed because every line was taken. A parked conversation's message showed 24 seconds left, and never went. A second tip was promised a time, and then parked.

**Cause.** The plan of a post, and the time left, knew nothing of lines.

**Fix.** `canPost` checks for a line too. The cost is still given without one, as programs expect. A parked message has no time left. The page says that a tip must wait if no line is free.

**Tests.** `messenger.TestNoPostIsOfferedWithoutALineForIt` and `web.TestATipWithoutAFreeLineIsSaidToWait` fail without the fix.

**Cost.** None.
