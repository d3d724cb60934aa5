# Bug 135: after a long outage in a flood, a desk lost tips whose boards were still kept

**Found by** the tester who tried to break the fix of [bug 90](bug-90-retry-waits-behind-evicted-boards.md), on the real programs.

**How it showed.** A flood of knocks evicted boards, and one gateway of three was dead. A running desk's link was down for longer than boards then lasted. A source posted a tip just before the link came back, and the desk never got it.
A copy of the desk's store that was started later did get it.

**Cause.** During the outage every board failed once. The search for the oldest board that is left ([bug 10](bug-10-board-called-expired.md)) covered only untried boards, so the desk retried these in order. An evicted board takes most of a period to fail
while a gateway is dead, and so each board was evicted just before its turn.

**Fix.** When a retry gets an answer, whether the board or *expired*, all the failed boards after the edge go back into the search once. Untried boards still come first, so boards that keep failing cannot delay new ones by more than one try.

**Test.** `messenger.TestTheBoardsThatAreLeftAfterALongOutageAreRead`.

**Cost.** The desk keeps a set of up to a day's round numbers. The order of its requests depends only on the gateways' answers, as before.

**What was rejected,** by reasoning only: retrying the newest first. The desk would then have to hold every later board until it had found a tip's knock, and in a flood it has no room for them.
