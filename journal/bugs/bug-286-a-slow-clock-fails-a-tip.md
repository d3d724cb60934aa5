# Bug 286: a tip that is written under a clock over two days slow fails without sending a piece

**Open.** No fix has been tried yet.

**Found by** an independent test of the clients under wrong clocks.

**How it showed.** The clock was set before the messenger went online, and the tip failed at 0 of 25 pieces. The user was told.

**Cause.** A tip's last round comes from the machine's clock, and `Redate` corrects only a clock that was ahead.

**A possible fix.** Redate a tip that has sent nothing before its first knock is composed. A confirmed round comes too late for that.

**Tests.** Expected to fail: `messenger.TestBugATipThatWasWrittenUnderASlowClockIsPosted`.
