# Bug 267: `keptUntil` was a day too late if the retention was shortened while a tip went out

**Found by** an independent test of the clients, with wrong clocks, full disks and floods.

**How it showed.** The source was told that its tip is kept for a day, and a desk that started 90 rounds later got only its first pieces. On real processes that showed in one valid run of three.

**Cause.** The time came from the edition of the tip's first round alone.

**Fix.** It is the earliest time of any round that the tip can have used.

**Tests.** `messenger.TestATipIsKeptOnlyAsLongAsItsShortestLivedPiece` fails without the fix.

**Cost.** None.
