# Bug 419: After `ledger replace`, workers reported lapsed files as lost

**Found by** an independent check of the promises under faults, at commit 6c501405.

**How it showed.** A ledger was replaced while one replica had an old disk. Workers then logged that every copy was lost for seven rounds, all of which had lapsed by their retention.

**Cause.** A new ledger imports every commit that any replica has, so the old disk brought back commits that the others had deleted. The ledger deletes them again only when its first round closes. Until then, workers took "the ledger lists it" to mean "its files must exist".

**Fix.** A worker reports a loss only for a round that is within the retention of its own record, or among the spared commits. That is the count by which the ledger deletes.

**What was rejected.** The import could leave out a commit that another replica has deleted. On one replica's word, a tampered folder could then drop true commits. On a majority's word, the false report would stay when one disk is old and one is lost, which is the usual reason for a replacement.

**Tests.** `entry.TestAFileWhoseTimeIsOverIsNotLost`. On real processes, seven rounds were reported before the fix, and none after it.

**Cost.** None. Claims for such a round are told *expired*, as before.
