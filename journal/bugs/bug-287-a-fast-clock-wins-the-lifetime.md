# Bug 287: a lifetime that was chosen under a fast clock undoes the partner's later choice

**Open in part.** If the messenger stays offline until the false time has passed, its store is the same as if the choice had been made at that time, so no rule can order the two. A partner's later choice that is longer also loses.

**Found by** an independent test of the clients under wrong clocks.

**How it showed.** One side chose "for ever" offline, with its clock an hour fast. The other then chose 5 s. Both ended with "for ever", and there was no notice.

**Cause.** A choice's version is its round by the machine's clock, and the higher version wins.

**Fix.** A side remembers which version its own choice replaced. If that choice is still dated in the future when a newer one of the partner's arrives, the two count as simultaneous, and the shorter wins. The side sends it under a new version, so an older partner follows.

**Tests.** `messenger.TestALifetimeFromAFastClockYieldsToAShorterChoice`. Expected to fail: `TestBugALifetimeFromAFastClockYieldsToALaterChoice`, which now waits until the false time has passed.

**Cost.** The partner has the longer lifetime for the few rounds in between.

**An independent test of the fix** found that a further choice, made after the clock had been set, lost to the partner's earlier and shorter one. That choice now counts by its true date (`messenger.TestAChoiceAfterTheClockIsSetWinsOverEarlierOnes`).
