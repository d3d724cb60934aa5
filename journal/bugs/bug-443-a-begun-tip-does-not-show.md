# Bug 443: after a reload, nothing showed that a tip was half written

**Found by** an independent test of the web page in Chromium.

**How it showed.** The draft was kept, but a source who did not open the tip's dialog again had to think it lost, or sent.

**Cause.** The list shows drafts by conversation, and a tip has none yet.

**Fix.** The first screen says that a tip is begun and not sent, and how to go on with it.

**Tests.** `web.TestAHalfWrittenTipShowsAfterAReload`.

**Cost.** None.
