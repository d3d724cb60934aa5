# Bug 131: a tip that had no line was shown as being posted

**Found by** a tester of the clients, on the real programs.

**How it showed.** A source with one line and one contact wrote a tip, which therefore began parked. The page said "Your tip is being posted", and `inbox` said "sending, about 50s left", for good. Only a smaller notice said that it was parked.

**Cause.** As in [bug 103](bug-103-stuck-tip-shown-as-sending.md), the tip's progress did not look at whether it could move.

**Fix.** Such a tip is *queued*, with no time left. The page's heading and list say *Parked*, for a plain knock too.

**Tests.** `messenger.TestAParkedTipIsNotShownAsSending` and `web.TestThePageDoesNotSayThatAStuckTipIsBeingPosted`.

**Cost.** None.
