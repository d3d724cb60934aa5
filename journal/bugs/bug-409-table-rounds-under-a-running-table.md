# Bug 409: `table_rounds` could be changed under a running table

**Found by** an independent test of the operators' tools, at commit 56c41323.

**How it showed.** An edition that removed the table servers was published, and then cancelled by one with another `table_rounds`. The table served no block, so a published answer could not be read.

**Cause.** `Follows` compared the length only with that of the newest edition, which was the cancelled one and had no table.

**Fix.** It also compares it with the last of the kept editions that has table servers. That covers servers that return right after their removal, too.

**Tests.** `netconf.TestARemovalOfTheTableServersDoesNotFreeAnIssuesLength`.

**Cost.** None. The manual already says that the length is set for good.
