# Bug 129: a running replica can crash if its database is overwritten

**Found by** the developer who fixed [bug 116](bug-116-emptied-database-crashes-a-replica.md).

**This bug is open in part.** It gives no wrong answer, and the next start finds the damage and copies the ledger.

**How it shows.** Pages of the ledger's database are overwritten with zeros while its replica runs. The replica dies with a Go panic, "assertion failed: Page expected to be: 3", instead of a sentence that says what to do.

**Cause.** etcd's storage library panics on a damaged page. etcd catches that only while it applies a write.

**Fix.** The ledger's own reads now catch the panic too, and so does the tally, which is the first to read when etcd commits a transaction. The transaction is not committed, and the process exits with an explanation.

**Tests.** `ledger.TestAReadThatMeetsADamagedPageStopsTheMember` and `ledger.TestATransactionThatMeetsADamagedPageIsNotCommitted`. We also damaged the databases of 144 replicas at random, just before some writes. None crashed, and 38 stopped by one of the new paths.

**What remains.** Every 4 s, etcd reads its version from the database on a goroutine that runs none of our code. If that read is the first to meet the damage, the replica still crashes.
`ledger.TestBugAnIdleReplicaWhoseDatabaseIsZeroedDoesNotCrash` shows that, as an expected failure.
A busy replica can crash too, if a page is overwritten after etcd has read it and before etcd commits its transaction, which it does on another of its own goroutines. `ledger.TestBugAReplicaWhoseDatabaseIsZeroedDuringACommitDoesNotCrash` zeroes the file at exactly that moment, and is an expected failure too.
A tester of the core zeroed random blocks under real replicas, and three of nine panicked. With the fix, the same run had one panic, in that commit, and no round was lost.

**Why that has no fix yet.** We could wrap the field through which etcd reaches its database. But etcd replaces that field whenever it receives a snapshot, and reads it without a lock, so wrapping it again could itself crash a healthy replica.
That would not cover the commit either: etcd's only hook returns before the commit begins, and Go lets only a function that is still on the goroutine's stack catch a panic.
The remaining way is to change etcd. The replica must stop in any case, so only its last words would change.
