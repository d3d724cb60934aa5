# Bug 282: an expired post stayed in a desk's store, and entered its backups

**Found by** an independent test of erasure.

**How it showed.** A post with a lifetime of 5 s was shown while the gateways were down. Its text was still in the store, and in a backup, 15 s later.

**Cause.** The desk's log keeps a post's pieces until its contact has been saved, and was pruned only when a board came.

**Fix.** Showing a message, which saves its contact and starts its lifetime, prunes the log too.

**Tests.** `messenger.TestAPostLeavesTheLogWhenItIsShown` fails without the fix.

**Cost.** Showing a post can take one more write, which follows the user's action and not the post's arrival.
