# Bug 975: a knock that was written under a clock a month slow never left

**Fixed.**

**Found by** an independent tester, a model, by reading.

**How it showed.** A source wrote a knock without a tip while its clock was 39 days behind, and then set the clock. No knock left, although the card was valid.

**Cause.** A knock keeps the card's keys for 32 days. It chose them again if the network's date was before them, or if its tip's time was over, but a bare knock has no tip.

**Fix.** A knock that has never left also chooses again when the date is after its keys. It gives up for an expired card only once a round has confirmed the date.

**Test.** `messenger.TestAKnockWrittenWithTheClockWeeksBehindReachesTheDesk` fails without the fix.

**Cost.** A knock that really waited offline for over a month now leaves, as a tip already did.
