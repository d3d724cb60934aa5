# Bug 288: a cancelled tip stays on its way, and a cancelled post may always have arrived

**Open in part.** A desk still awaits a cancelled tip for two days.

**Found by** an independent test of the web page.

**How it showed.** A desk called a tip on its way 38 minutes after it was cancelled. A post that was cancelled at a third was labelled as one that may have arrived.

**Cause.** A desk is not told of a cancellation, and waits two days for the rest. A source does not record how much of a cancelled post had left.

**Fix.** A cancellation is certain if the text is in its first post or addition, and the boxes that were counted, with the three that may be outstanding, are too few to make it up. A desk cannot tell a cancelled tip from a source that has gone offline, and telling it would cost the source a knock. So it now says that a tip has begun, and that the rest never comes if it was cancelled. The page says the same of a message or a file that has stopped.

**Tests.** `messenger.TestACancelledPostMayHaveArrivedOnlyNearItsEnd` and `TestADeskSaysThatAnUnfinishedTipMayBeCancelled`. Expected to fail: `TestBugADeskStopsAwaitingACancelledTip`.

**Cost.** None. The tip's state in JSON stays `arriving` for two days.

**A second look,** by reasoning only. The source could replace the remaining pieces with one box that says *cancelled*, within the knocks that its user has agreed to. But someone who cancels and closes the messenger would send it at the next start, so the desk, or its thief, would learn one more round in which that source was online, after they had chosen to stop. A desk cannot read a tip that has too few pieces, and shows no part of a post, so we left it.
