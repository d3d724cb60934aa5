# Bug 296: claims wait while the last copy of their replies gives read errors

**Open in part.** A [third copy](bug-1120-a-damaged-copy-and-a-lost-zone.md) now ends the wait with the true reply. If that is lost too, no fix is possible that does not give up replies which may be intact.

**Found by** an independent test with disk faults.

**How it showed.** One reply table had a bad sector, and its other holder lost its disk. Its claims had no outcome 35 rounds later, and neither worker was ready.

**Cause.** A table is called lost only if it is absent or damaged. A worker cannot tell a bad sector from a read error that will end, and *expired* is final.
`sim.TestAReplyOutlastsFailingReads` stages the same faults, mends the disk after 28 commits, and demands the reply. Any limit short of the retention would break that for a longer fault.

**The attempt that failed.** A worker answered *gone* for an unreadable table once its repair loop had found no other copy. That ended the claim. But it told a client *expired* in `sim.TestAReplyOutlastsFailingReads`, whose disk recovers with the reply intact.
A limit between that test's 28 commits and this one's 35 would pass both, and would lose the replies of any disk that recovers later.

**What ends the wait.** The round lapses, the disk recovers, or the operator deletes the file that the log names, as the runbook for DeaddropDataLost says.

**Tests.** `sim.TestAClaimEndsIfNeitherHoldersCopyCanBeRead` stages the faults that were found. `sim.TestBugAClaimEndsIfTheLastCopyCannotBeRead` also empties the third disk, and is expected to fail.

**Verdict.** An independent tester, a model, repeated the new simulated test 21 times, and it passed. It did not try read errors on real processes.
