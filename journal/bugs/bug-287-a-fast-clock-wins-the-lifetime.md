# Bug 287: a lifetime that was chosen under a fast clock undoes the partner's later choice

**Open in part.** Time for which the machine is off or asleep cannot be measured, nor, outside Linux, time for which the messenger is stopped. If the partner chooses in that time, the store can be the same as if the clock had been right, so no rule can order the two.

**Found by** an independent test of the clients under wrong clocks.

**How it showed.** One side chose "for ever" offline, with its clock an hour fast. The other then chose 5 s. Both ended with "for ever", and there was no notice.

**Cause.** A choice's version is its round by the machine's clock, and the higher version wins.

**Fix.** A side remembers which version its own choice replaced. If that choice is still dated in the future when a newer one of the partner's arrives, the two count as simultaneous, and the shorter wins. The side sends it under a new version, so an older partner follows.

**Tests.** `messenger.TestALifetimeFromAFastClockYieldsToAShorterChoice`. Expected to fail: `TestBugALifetimeFromAFastClockYieldsToALaterChoice`, which now waits until the false time has passed.

**Cost.** The partner has the longer lifetime for the few rounds in between.

**An independent test of the fix** found that a further choice, made after the clock had been set, lost to the partner's earlier and shorter one. That choice now counts by its true date (`messenger.TestAChoiceAfterTheClockIsSetWinsOverEarlierOnes`).

**A second fix** dates the choice without the clock. The contact records the running time and uptime at which it was made. When a choice of the partner's arrives, the present time less what has certainly passed since then is the latest that ours can have been made. A choice from after that wins, whether it is shorter or longer (`messenger.TestTheUptimeDatesALifetimeFromAFastClock`). With right clocks this changes no result. It costs one more write when a stopped messenger is given a lifetime.

We also considered letting the shorter choice win whenever ours was made offline. That would undo later choices under right clocks, which are far commoner.

**A trial that failed.** We then let the shorter choice win whenever neither side had seen the other's. The expected failure passed, and `TestTheUptimeDatesALifetimeFromAFastClock` failed, because an earlier, shorter choice undid a later one. Limiting that rule to choices that the uptime cannot date only moves the error to users with right clocks who restart their machine, so we left it out.
