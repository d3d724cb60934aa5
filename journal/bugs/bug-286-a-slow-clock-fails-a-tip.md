# Bug 286: a tip that is written under a clock over two days slow fails without sending a piece

**Found by** an independent test of the clients under wrong clocks.

**How it showed.** The clock was set before the messenger went online, and the tip failed at 0 of 25 pieces. The user was told.

**Cause.** A tip's last round comes from the machine's clock, and `Redate` corrects only a clock that was ahead.

**Fix.** A tip whose time is over although no box of it has left waits for one confirmed round, and is then encrypted anew by `Redate`, like one from a fast clock.

**Tests.** `messenger.TestATipThatWasWrittenUnderASlowClockIsPosted`.

**Cost.** Such a tip starts a round or two later. A tip that was written offline days ago under a correct clock is now posted too, since the two cannot be told apart.

**An independent test of the fix** found that a tip from a backup was encrypted anew although the original had posted it, so that the desk's answers did not open. A restored tip is now left alone (`convo.TestARestoredTipKeepsItsSecret`). A folder that is put back by hand can still meet that, and is then advised to reconnect.
