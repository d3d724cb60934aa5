# Bug 129: a running replica can crash if its database is overwritten

**Found by** the developer who fixed [bug 116](bug-116-emptied-database-crashes-a-replica.md).

**How it shows.** Pages of the ledger's database are overwritten with zeros while its replica runs. The replica dies with a Go panic, "assertion failed: Page expected to be: 3", instead of a sentence that says what to do. It gives no wrong answer, and the next start finds the damage and copies the ledger.

**Cause.** etcd's storage library panics on a damaged page. etcd catches that only while it applies a write.

**Fix.** The ledger's own reads now catch the panic too, and so does the tally, which is the first to read when etcd commits a transaction. The transaction is not committed, and the process exits with an explanation.

**Tests.** `ledger.TestAReadThatMeetsADamagedPageStopsTheMember` and `ledger.TestATransactionThatMeetsADamagedPageIsNotCommitted`. We also damaged the databases of 144 replicas at random, just before some writes. None crashed, and 38 stopped by one of the new paths.

**What that left.** Two of etcd's own goroutines could still meet the damage first: one reads its version from the database every 4 s, and one commits its transactions.
A tester of the core zeroed random blocks under real replicas, and three of nine panicked. With the first fix, the same run had one panic, in that commit, and no round was lost.

**The second fix** (`ledger/panics.go`). We had given two reasons why only a change to etcd could help, and neither held.

- etcd replaces its database when a snapshot comes, and reads that field without a lock, so wrapping it again seemed to be a race. But only the goroutine that applies writes does either. The ledger now wraps the field again on that goroutine, under etcd's lock, and the wrapper catches a read's panic.
- No function of ours is on the stack of a commit. But bbolt calls its logger from a deferred function there, and the logger is ours. It cannot recover that deep in the call, but it can fail the member and end the goroutine, which ends the panic too.

**Its tests** are the two that were expected to fail, now without the mark: `ledger.TestAnIdleReplicaWhoseDatabaseIsZeroedDoesNotCrash` and `TestAReplicaWhoseDatabaseIsZeroedDuringACommitDoesNotCrash`. `TestEmptyDiskAfterCompaction` checks the wrapper after a snapshot.

**Cost.** The ledger depends on three more private fields of etcd, and refuses to start if they move. It also depends on bbolt's deferred log line, which the second test watches. Each of bbolt's log calls walks 16 frames of the stack.
