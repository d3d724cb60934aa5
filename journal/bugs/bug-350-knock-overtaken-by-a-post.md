# Bug 350: a knock was not counted if a post began before its result came

**Found by** the random histories of rows and posts, once they had repeated knocks and borrowed lines.

**How it showed.** One box more had been sent than was counted against the privacy budget.

**Cause.** The history kept one round for the latest knock of any kind, and the post's first piece overwrote it.

**Fix.** It keeps the round of a plain knock separately.

**Tests.** `convo.TestAKnockIsCountedIfAPostOvertakesItsResult`.

**Cost.** None.
