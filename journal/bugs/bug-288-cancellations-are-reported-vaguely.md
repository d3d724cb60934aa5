# Bug 288: a cancelled tip stays on its way, and a cancelled post may always have arrived

**Open in part.** A desk still awaits a tip or a post for two days if it is cancelled while its source is offline or before its first knock is confirmed, if it is a reconnection, or if either side has not upgraded.

**Found by** an independent test of the web page.

**How it showed.** A desk called a tip on its way 38 minutes after it was cancelled. A post that was cancelled at a third was labelled as one that may have arrived.

**Cause.** A desk is not told of a cancellation, and waits two days for the rest. A source does not record how much of a cancelled post had left.

**Fix.** A cancellation is certain if the text is in its first post or addition, and the boxes that were counted, with the three that may be outstanding, are too few to make it up. A desk cannot tell a cancelled tip from a source that has gone offline, and telling it would cost the source a knock. So it now says that a tip has begun, and that the rest never comes if it was cancelled. The page says the same of a message or a file that has stopped.

**Tests.** `messenger.TestACancelledPostMayHaveArrivedOnlyNearItsEnd` and `TestADeskSaysThatAnUnfinishedTipMayBeCancelled`.

**A second fix.** One box that says *cancelled* takes the place of the next piece. The desk then calls the tip incomplete and erases its key, or erases the post's pieces. Earlier releases ignore that box.

It leaves within four rounds of the source's last result, or never, and is not saved. Someone who cancels and closes the messenger would otherwise send it at the next start, and the desk, or its thief, would learn one more round in which that source was online. A reconnection sends none, because its empty request would then be [shown to every journalist](bug-388-a-failed-reconnection-is-unrestricted.md) at once.

`messenger.TestADeskStopsAwaitingACancelledTip` and `TestADeskErasesThePiecesOfACancelledPost` were expected failures. `TestACancellationIsAnnouncedByOneCountedBoxAndOnlyAtOnce` checks the limits.

**Cost.** One knock, of those that the user had agreed to, and the desk learns that the source chose to stop. If a backup then goes on with the cancelled tip, the desk gets its text only after accepting, or when the source knocks again.

**Verdict.** An independent tester, a model, cancelled a tip and a post on real processes, with both sides upgraded and with either of the fourth release. The tip became incomplete only between upgraded programs, and the next post always arrived. By reading, the extra box is counted and looks like any other piece, but no traffic was measured.
