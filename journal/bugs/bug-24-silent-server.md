# Bug 24: a page that heard nothing went on saying "Connected"

**Found by** the independent review of the page and hostile peers at commit 4cd39cd.

**How it showed.** A desk lost its power, or a tunnel died without a reset, or the chat was suspended. The page said "Connected", and counted down to the next round, for ever.

**Cause.** The page's requests had no time limit, and the countdown repeated by itself.

**Fix.** When an update is overdue (10 s for a journalist, 25 s for the owner), the page says that deaddrop is not answering, and sends a probe that costs the server no work. If the probe has no answer within 25 s, the page stops.
A plain time limit would also stop a page whose server is only busy, or whose computer has slept. The documented `ssh` command now has `ServerAliveInterval`, so that a dead tunnel ends.

**Tests.** `web.TestAPageThatHearsNothingStopsSayingConnected` and `TestAPageOutlastsAServerThatIsOnlyBusy`. A real sleep of the computer was not tried.

**Cost.** A page stops for good after 35 s (a journalist's) or 50 s (the owner's) of silence, even if the server would have come back. A browser may run these timers up to a minute late in a hidden tab.
