# Bug 912: a tip that could not leave kept the site unlocked

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** A source pressed *Send* while offline. Eight hours later the tip was still on the screen.

**Cause.** The automatic lock waited for as long as any conversation was marked as sending, whether or not anything could be sent.

**Fix.** Sending holds the lock off only while the reader is in rounds. The page locks 15 minutes after the later of the last touch and the last round.

**Test.** `site.TestATipThatCannotLeaveDoesNotKeepThePageUnlocked`.

**Cost.** After an outage of over 15 minutes, an unattended tip goes on only at the next unlocking.
