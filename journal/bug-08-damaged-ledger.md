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

**What remains.** The database is not checked again while the replica runs, because its answers then come from memory. A record that has vanished from a leader's database can be copied to a replica with an empty or very old disk, and the two would then agree. That needs two bad disks at once.
