# Bug 259: a source that erased its posts was told that someone may have a copy of the desk

**Found by** an independent test of waiting answers.

**How it showed.** After 33 posts that were each cancelled once they were on the boards, an earlier delivered one was marked as possibly missing.

**Cause.** A row names the last 32 records that the desk stored. The source allowed for 16 delivered and 16 unconfirmed ones, but not for cancelled ones, which the desk stores too.

**Fix.** A cancelled post takes one of the 16 places of the delivered ones.

**Tests.** `messenger.TestCancelledPostsAreNotTakenForARestore` fails without the fix.

**Cost.** None.

**The tester of this fix found** a regression. If a cancelled post held the oldest place, a restore of the desk left earlier lost posts unmarked. The oldest real record now decides that (`convo.TestACancelledPostHidesNoEarlierLoss`).
After 16 cancelled posts in a row, rows no longer show the loss of earlier ones, and only a line does.
