# Bug 296: claims wait while the last copy of their replies gives read errors

**Open.** No fix is possible that does not give up replies which may be intact.

**Found by** an independent test with disk faults.

**How it showed.** One reply table had a bad sector, and its other holder lost its disk. Its claims had no outcome 35 rounds later, and neither worker was ready.

**Cause.** A table is called lost only if it is absent or damaged. A worker cannot tell a bad sector from a read error that will end, and *expired* is final.
`sim.TestAReplyOutlastsFailingReads` stages the same faults, mends the disk after 28 commits, and demands the reply. Any limit short of the retention would break that for a longer fault.

**What ends the wait.** The round lapses, the disk recovers, or the operator deletes the file that the log names, as the runbook for DeaddropDataLost says.

**Test.** `sim.TestBugAClaimEndsIfTheLastCopyCannotBeRead` is expected to fail.
