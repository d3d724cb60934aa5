# Bug 280: a desk that was restored ahead of time published answers that its sources could not open

**Found by** an independent test of backup and restore.

**How it showed.** A backup was restored on a spare computer, and the original ran for a few more issues. An answer that the spare wrote before its first build was *published*, but shown only after the source had posted.

**Cause.** A restored desk assumed that its original had stopped at the time of the restore. It sealed answers for an issue whose key the source had since erased.

**Fix.** Until it has built a block, a restored desk assumes at each opening that its original has run until then.

**Tests.** `messenger.TestASpareThatWasRestoredEarlierCanAnswer` fails without the fix.

**Cost.** None.
