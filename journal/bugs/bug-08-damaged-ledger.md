# Bug 8: one damaged ledger database gave wrong answers, or stopped a position

**Found by** the independent review of the servers at commit 4cd39cd.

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
  The cost is a stall in that case, which [the guide](../../docs/operating.md#when-two-replicas-disagree) says how to end.
- etcd compares each write with the stored mark of the closed rounds, unchecked. With that mark damaged while it ran, a replica alone refused a commit. The marks are now checked before each write enters the view, which costs one local read (`TestDamageWhileAReplicaRunsDoesNotPassForAnAbort`).
- A follower applies entries while it still logs them. A replica with slow writes that was killed had a database ahead of its log, and counted as lost, which used up the one loss that three replicas can bear.
  A database is now damaged only if it is ahead of what is committed (`TestADatabaseAheadOfItsLogIsSound`).

**A second review found** that comparing replicas cannot be enough. A leader that no other replica could answer passed its loss on to one that lagged, and two of five disks that had lost the same record confirmed each other.
So the database now checks itself (`ledger/tally.go`):

- Each transaction of the database also stores a tally: the latest revision, and a sum of hashes over the keys that should exist, under a checksum that covers the applied index too. The tally is updated from the new writes alone, so later writes do not hide a loss.
- The check before a start counts the keys again. The same check now runs on the very bytes of a copy, before it is sent to another replica.

That review also found two more wrong answers from damage to one running replica.

- With one bit of a record's creation revision changed, etcd took the record for absent, and that replica alone replaced it with a rival's late proposal. A record that was written twice now counts as damage.
- A view that lagged read its writes from the database, and skipped one that had vanished. The view now accepts only consecutive revisions.

The tests are `TestALeaderThatNobodyCanCheckCallsNoCommittedRoundAborted`, `TestTwoOfFiveDisksThatLoseOneCommitDoNotConfirmEachOther`, `TestACommitThatVanishesWhileAReplicaRunsIsNoticed`, `TestAnAppliedIndexThatSkipsACommitIsNoticed`,
`TestDamageWhileAReplicaRunsLetsNoRecordBeReplaced`, `TestAViewThatLagsSkipsNoVanishedCommit` and `TestASoundDatabaseMatchesItsTally`.
The comparison between replicas stays, for a write that etcd wrongly makes or refuses. Its tests now also forge the tally, or they would no longer reach it.

**What the tally cost.** The format is now v4, so a v3 folder is refused and the position needs `ledger replace`. The ledger replaces one more of etcd's private fields, and refuses to start if an upgrade moves it. A leader holds a copy of its database in memory while it sends it.
A position whose only complete database has lost a record now stalls until its ledger is replaced.

**Where else the tally could have been.** As an ordinary key, it would lie beside the latest writes, and one changed count in a page's header can take them all together. Every write would also have had to wait for the one before.
