# Bug 265: on a full disk, disappearing messages that had been read stayed

**Found by** an independent test of the clients, with wrong clocks, full disks and floods.

**How it showed.** With no free page in the store, eight messages with a lifetime of 5 s were still printed 30 s after they were read.

**Cause.** Starting a message's timers makes its entry longer, so a part of the archive could need another page. That one failure stopped every timer in the archive.

**Fix.** An entry is stored with room for its timers.

**Tests.** `history.TestStartingTheTimersNeedsNoRoom` fails without the fix.

**Cost.** An unread disappearing message takes 80 bytes more. One that the second release archived has no such room.
