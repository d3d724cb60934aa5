# Bug 264: setting a desk's clock back made it read the day's boards again, and report lost tips

**Found by** an independent test of the clients, with wrong clocks, full disks and floods.

**How it showed.** After a step back of three periods, a desk that had read every board warned that tips may be lost.

**Cause.** Any step back sent the reader to the oldest board, which is needed only if the desk's position came from an unchecked clock.

**Fix.** It goes back only in that case, and otherwise resumes at its saved position.

**Tests.** `messenger.TestAClockThatIsSetBackRereadsNoBoard` fails without the fix.

**Cost.** None.
