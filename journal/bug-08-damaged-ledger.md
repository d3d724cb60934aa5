# Bug 8: one damaged ledger database gave wrong answers, or stopped a position

**How it showed.** With one bit changed in a replica's database, that replica said that a committed round had aborted. If the replica with the newest log could not open its database after a power cut,
it exited, was chosen to start first again, and so kept the whole ledger down. With one block zeroed, it panicked at every start.

**Cause.** etcd has checksums in its log and none in its database, and the ledger believed both. A missing outcome record means an abort. The only fallback, copying the ledger, ran after an admission and not at a cold start, and never after a panic.

**Fix.** A damaged disk now counts as an empty one, which the rules for restarting already cover. Its files are replaced only once a majority runs without it.

- Every value ends with a CRC of its key and itself, which is checked whenever the ledger reads one.
- Before etcd starts, the replica walks the database's pages, and checks their structure, the values, the members, and that the database fits the log (`ledger/database.go`).
- No checksum shows a record that has vanished. So before a replica answers, another must report the same records at the same revision. A replica that a majority contradicts gives up its disk (`ledger/verify.go`).
- If etcd refuses to start from a disk, that disk is given up too, at a cold start as well.
- An error from the operating system is not damage. The replica exits and changes nothing. Before, an unreadable log counted as lost.

**Tests.** `TestOneDamagedDatabaseCallsNoCommittedRoundAborted`, `TestAColdStartSurvivesOneDamagedDatabase`, `TestAReplicaWithAZeroedBlockCopiesTheLedger`, `TestAVanishedCommitDoesNotPassForAnAbort`,
`TestDamageToEtcdsOwnKeysIsRepaired`, `TestTheCheckOfADatabasePassesNoChangedRecord` and `TestAnUnreadableDiskDoesNotCountAsLost`, all in `ledger`.
In a one-off run, real replicas were restarted 1,521 times with one changed bit that the walk of the file alone does not notice, mostly in etcd's own keys and in page headers. None exited, and all gave the right records.

The audit's plan `damage` then found that a truncated `address` file passed for a move, so that the replica refused to start and told its operator to retire it. That file has a checksum now (`TestADamagedAddressFileRetiresNoMachine`).

**Cost.** The ledger's format is now v3. A v2 folder is refused, and the position needs `ledger replace`. Each value has four more bytes. A start reads the whole database once more, and each of the other replicas reads its records once.

**What was rejected.** bbolt's own `Check` would have been shorter than our walk, but by reading it scans the pages on a goroutine whose panic nobody can catch, and it does not notice a cycle.

**A review found** three ways in which one damaged disk still called a committed round aborted, and one sound disk that counted as lost. Each has a test that failed before.

- A database that has lost its latest write equals the others' of one revision earlier, and the replica chose the revision to compare. Now the other replica does (`TestAVanishedLatestWriteDoesNotPassForAnAbort`).
- A damaged leader sent its database to a replica that had merely been down for long. The two then agreed, and the only sound disk was given up. A leader now sends no copy while another replica disputes its records (`TestADamagedDatabaseIsNotCopiedToAReplicaThatLags`).
  The cost is a stall in that case, which [the guide](../docs/operating.md#when-two-replicas-disagree) says how to end.
- etcd compares each write with the stored mark of the closed rounds, unchecked. With that mark damaged while it ran, a replica alone refused a commit. The marks are now checked before each write enters the view, which costs one local read (`TestDamageWhileAReplicaRunsDoesNotPassForAnAbort`).
- A follower applies entries while it still logs them. A replica with slow writes that was killed had a database ahead of its log, and counted as lost, which used up the one loss that three replicas can bear.
  A database is now damaged only if it is ahead of what is committed (`TestADatabaseAheadOfItsLogIsSound`).

**What remains.** A leader that no other replica can answer still sends its database, because that may be the only way to a majority. If a record has vanished from it, the two then agree. Short of a timeout at that moment, that needs a second bad disk.
`ledger.TestBugALeaderThatNobodyCanCheckCallsNoCommittedRoundAborted` shows the case of the second disk, as an expected failure.
