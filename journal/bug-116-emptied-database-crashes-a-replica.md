# Bug 116: a running replica crashes if its database is emptied

**Found by** a tester of the servers, on real processes.

**This bug is open.** It gave no wrong answer and cost no round, and the next start recovers.

**How it shows.** The ledger's database is truncated to nothing while its replica runs. Within a second the replica dies with SIGBUS and a long dump of its goroutines, where other damage makes it stop with a sentence.

**Cause.** etcd's storage library maps the file into memory, so a read beyond its new end faults, on one of etcd's own goroutines.

**Test.** `ledger.TestBugAReplicaWhoseDatabaseIsEmptiedDoesNotCrash`, an expected failure.

**Why we have no fix.** Go can turn such a fault into a recoverable error only on a goroutine that has asked for that, and we do not start those goroutines. Checking the file's size first would leave a race. Either way the replica must stop, so only its last words would change.
