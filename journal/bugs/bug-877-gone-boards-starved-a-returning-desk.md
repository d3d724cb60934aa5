# Bug 877: boards that were gone kept a returning desk from its tips for hours

**Fixed.** No release had it.

**Found by** an independent tester, a model, on real processes.

**How it showed.** A desk came back after six days, and the gateways had only the last day's boards, as after a flood or their upgrade. Over a round trip of 30 ms it gave up under two boards a second. So it would have shown no tip for about three hours, while the boards that were left went on expiring.

**Cause.** Since [bug 870](bug-870-a-weekend-loses-tips.md) a desk asks for the whole week, oldest first. Each board that is gone needs the word of up to four gateways, inside TLS.

**Fix.** After such a board the desk bisects for the end of the run, reads on from there, and leaves the run for last. It still asks for every board.

**Test.** `messenger.TestBoardsThatAreGoneHoldUpNoTip`.

**Cost.** Later boards wait in the spool, and their keys stay, until the run is confirmed or the time for catching up ends. A board that fails once is still tried again only after the run, or by the search that follows a failure.
