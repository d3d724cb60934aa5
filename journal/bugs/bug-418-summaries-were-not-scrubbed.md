# Bug 418: A gateway did not scrub its boards' summaries

**Found by** an independent check of the promises under faults, at commit 6c501405.

**How it showed.** All 67 damaged summaries of two runs were still damaged after 124 rounds, against the 120 of P75. Readers saw nothing, because summaries are served from memory.

**Cause.** Summaries have a store of their own, which read its files only at a start or a new edition. At a new edition it also forgot the good copy in memory if the file was damaged.

**Fix.** Summaries are scrubbed on the same schedule as pages, past the page cache. A damaged, missing or unreadable file is written again from memory. A new edition verifies the copies in memory too, and keeps those that pass.

**Tests.** `mirror.TestAScrubRepairsASummary`. On real processes, a damaged summary was sound again at the age of 19 rounds.

**Cost.** About 30 reads of a small file in each round.
