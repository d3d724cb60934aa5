# Bug 921: the site never connected again once its frame had died

**Fixed.**

**Found by** an independent tester, a model, in Chromium.

**How it showed.** The process of the frame that opens the WebSockets was crashed, as a phone that is short of memory might end it. The page said *Missing rounds*, and that the tip was being posted and the source should stay. Nothing left until a reload.

**Cause.** Since [bug 914](bug-914-browsers-named-the-site-to-every-position.md), every connection passes through a sandboxed frame, to which Chromium gives a process of its own. A page is not told when that ends.

**Fix.** Every visitor's shell pings the frame once a second. After ten pings without an answer, the page makes a new frame, and reports the old one's connections as closed. The vault stays open.

**Test.** `site.TestTheReaderOutlivesItsFrame`.

**Cost.** One more call to the shell and one ping a second, neither of which leaves the browser. A hidden tab's timers run slower, so it recovers later.
