# Bug 341: an edition with fewer rows dropped a desk's published answers

**Found by** an independent test of the operators' tools, on real processes, at commit 6c501405.

**How it showed.** A desk with 512 rows published an answer, and was switched off. An edition gave it 256, as an old listing would. The source could not read the answer until the desk ran again.

**Cause.** The manual offers only more rows, or none. `draft` and `sign` also took fewer, and table servers drop a block that is larger than its listing.

**Fix.** Both refuse that. Keeping the larger block instead could take the table past its limit on rows.

**Tests.** `operator.TestARunningNetworkTakesUpATableAndListsDesks`.

**Cost.** To shrink a desk takes two editions: one removes it, and one lists it again.
