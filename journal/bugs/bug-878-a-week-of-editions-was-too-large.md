# Bug 878: a large network could draft no edition for up to a week

**Fixed.** No release had it.

**Found by** an independent tester, a model, with the operators' commands.

**How it showed.** A network with 300 workers in each position signed an edition every two days. The fourth `draft` failed with "its editions are too large", as an urgent one for a stolen key would have.

**Cause.** Since [bug 870](bug-870-a-weekend-loses-tips.md) a draft keeps a week of earlier editions. It observed the limit on their number, and not the one on their size.

**Fix.** An edition that ended over a day ago is kept only if that leaves room for a new one of the largest size.

**Test.** `netconf.TestAWeekOfLargeEditionsLeavesRoomForTheNext`.

**Cost.** If an edition is left out, and its signing key has been replaced, its boards can no longer be read.
