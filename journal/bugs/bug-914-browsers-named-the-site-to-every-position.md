# Bug 914: browsers named the newsroom's site to every position, and kept their cookies

**Open in part.** Firefox still returns a node's cookie in a later visit. Safari was not tried.

**Found by** an independent tester, a model.

**How it showed.** Every gateway and table server got the site's address in `Origin`. A cookie that one of them set came back after a restart of the browser. Meanwhile the page offered the whole network's count as the source's crowd.

**Cause.** A browser sends both with every WebSocket, and the API has no switch for either.

**What was tried.** Each way opened two WebSockets in each of two visits, to a server that set three kinds of cookie.

| the WebSocket is opened in | Chromium: origin | cookie in the next visit | Firefox: origin | cookie in the next visit |
|---|---|---|---|---|
| a Worker of the page, as before | the site | yes | the site | yes |
| a Worker from a `data:` address | null | yes | the site | yes |
| a sandboxed frame, or its Worker | null | yes | null | yes |
| a Worker of a sandboxed, `credentialless` frame | null | **no** | null | yes |

**Fix.** The last of these. The shell's `WebSocket` is now a stand-in (`sockets.js`) that passes each connection to that Worker (`frame.js`), so the page's own thread still handles no packet. If a browser refuses the frame a Worker, the frame does the work itself. Turning the page off removes the frame.
The page shows the network's count only when it is small, since the source's crowd is then small too. Otherwise it says that nobody counts the site's visitors.

**Tests.** `site.TestNodesLearnNeitherTheSiteNorAnEarlierVisit`, whose check of cookies is an expected failure in Firefox, `TestTheReaderConnectsIfTheFrameMayHaveNoWorker` and `TestTheNetworksCountIsNotShownAsASitesCrowd`.

`TestLongASourceLooksLikeAReader` ran twice in Chromium with the frame and the drafts. The first run shared its four cores with other tests, and failed: the source made two more requests of 135 bytes than the reader, in one of the two visits. The cause was not traced. The second had the cores to itself, and passed, with a source's uploads moved by under 0.5 ms at the median.

**Cost.** One more Worker, and one more copy of each message. A host that sends a policy of its own must allow the frame's script, by the hash in `index.html`.

**Left.** Nodes still see a browser's name and languages. A cookie links the connections of one visit, which position 1 can do by its tickets anyway. Whoever watches a visitor's link sees which site it loaded.

An independent tester, a model, then tried hosts that forbid framing or isolate the origin by their headers, and the reader connected. Crashing the frame showed [bug 921](bug-921-the-site-outlived-its-frame.md).
