# Bug 287: a lifetime that was chosen under a fast clock undoes the partner's later choice

**Open.** No fix has been tried yet.

**Found by** an independent test of the clients under wrong clocks.

**How it showed.** One side chose "for ever" offline, with its clock an hour fast. The other then chose 5 s. Both ended with "for ever", and there was no notice.

**Cause.** A choice's version is its round by the machine's clock, and the higher version wins.

**A possible fix.** Treat a choice that was made under an unchecked clock as simultaneous with the partner's, so that the shorter lifetime wins.

**Tests.** Expected to fail: `messenger.TestBugALifetimeFromAFastClockYieldsToALaterChoice`.
