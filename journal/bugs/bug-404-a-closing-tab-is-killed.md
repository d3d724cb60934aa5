# Bug 404: The test of a closing tab failed on a starved machine

**Found by** A run of the page's tests while the machine had half of its processor time.

**How it showed.** The test failed once, and its message was not kept. With the browser's renderer paused for 0.7 s at a time, it failed in four of six runs, because the desk never got the draft.

**Cause.** Chromium gives a closing tab about half a second, and then kills its process. The page's handler for `pagehide` then never runs, just as in a crash of the browser. No page can prevent that, so the test depended on the machine's speed.

**Fix.** The test opens an empty window in the same process before it closes the tab, so that the process lives on. Its checks are unchanged. With the same pauses, it passed 24 times of 24. An earlier attempt closed the tab while the debugger stayed attached, and still failed in four of twelve runs.

**Tests.** `web.TestClosingATabKeepsItsDraftAndShowsTheTunnelNoText`.

**Cost.** None.
