# Bug 103: a tip that could not move was shown as being posted

**Found by** a tester of the clients, on the real programs.


**How it showed.** Rounds aborted while a source's knock had its three tries. The tip then waits until the user knocks again, which a notice said. But the message stayed at "Sending 0%, about 25 seconds left", under the heading "Your tip is being posted".

**Cause.** The tip's progress did not look at whether its first knock could still be sent.

**Fix.** Such a message is *queued*, with no time left, and the page's heading says that the knock may not have arrived.

**Tests.** `messenger.TestATipWhoseKnockHasFailedIsNotShownAsSending` and `web.TestThePageDoesNotSayThatAStuckTipIsBeingPosted`.

**Cost.** None. The contact's `tip.state` stays `sending`, because the tip goes on after `knock --again`.

**The tester of this fix found** that a tip which was already posted went back to *queued* if a later `knock --again` failed. That was repaired, and a second tester then found that a tip which was stuck part-way still showed as *sending*.
A tip is now *queued* exactly if it has pieces left and cannot send them (`messenger.TestATipThatIsStuckPartWayIsNotShownAsSending`).
