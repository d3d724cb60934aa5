# Bug 1120: a damaged copy and a lost zone lose replies

**Open in part.** Replies now outlast both faults from half a period after their round's deadline.

**Found by** a review of the promises, by a model ([two copies](../promises-not-kept.md#two-copies)).

**How it showed.** In the simulator, one holder's reply table was zeroed and the other holder lost its disk. The client was told *expired*. The fault model allows both faults together.

**Cause.** A table and its page of the board had two copies for their whole day.

**Fix.** A worker in a third zone fetches a third copy after the commit, while the links are idle. The holders repair from it, and no loss is reported until it has denied having the file. [The design and its cost](../third-copies-and-witnesses.md).

**What remains.** There are only two copies until that worker has fetched its own. That is normally within half a period of the deadline. It takes longer while that worker is down, its disk is full, or rounds commit later than two fifths of a period.

**Tests.** `sim.TestAReplyOutlastsADamagedCopyAndALostZone` was the expected failure. `sim.TestRepliesAndBoardsOutlastALostZoneAndABadDisk` generates layouts and faults. `sim.TestThirdCopiesAreMadeOnlyInTheLull` and `record.TestTheThirdHolderIsInAThirdZone` check when and where the copy is made.
`sim.TestBugAReplyOutlastsTwoFaultsJustAfterItsCommit` is expected to fail.

**Cost.** Position 1's workers need half as much disk again. The report of a loss waits while the third worker is down.

**Verdict.** An independent tester, a model, saw three copies of every table on real processes, and drained and removed a worker without a loss. It did not stage the two faults, or fill a disk. Half as much again holds only for equal zones: a worker that is alone in one of three zones stores every shard, which was twice its earlier share among four workers, and is computed to be three times among six. `doctor` allows for that, but for 18% too little if four zones have 4, 2, 1 and 1 workers. Third copies stop only when uploads are refused too, and none is removed for room, so a disk that was just large enough for 358ee502 can fill in a long flood.
