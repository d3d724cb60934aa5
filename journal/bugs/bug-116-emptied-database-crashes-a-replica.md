# Bug 116: a running replica crashed if its database was emptied

**Found by** a tester of the servers, on real processes. It gave no wrong answer and cost no round, and the next start recovered.

**How it showed.** The ledger's database was truncated to nothing while its replica ran. Within a second the replica died with SIGBUS and a long dump of its goroutines, where other damage makes it stop with a sentence.

**Cause.** etcd's storage library maps the file into memory, so a read beyond its new end faults, on one of etcd's own goroutines. So does a page that the disk cannot read.
Go can turn such a fault into a recoverable error only on a goroutine that has asked for that, and we do not start those goroutines.

**Fix.** On Linux, a replica handles SIGBUS itself (`ledger/bus_error_linux.go`). The handler writes a fixed explanation and exits with status 1, by two raw system calls.
That is safe because the process ends at the same instruction as before. The next start finds the damage and copies the ledger.

**Test.** `ledger.TestAReplicaWhoseDatabaseIsEmptiedDoesNotCrash`. A database that is overwritten fails in another way, which is [bug 129](bug-129-overwritten-database-crashes-a-replica.md).

**Cost.** The process has a signal handler that Go's runtime does not know of, and any other cause of SIGBUS gets the same explanation. We ran it on amd64. For arm64 we only read the compiled code, and other systems keep Go's handler.

**Rejected.** Checking the file's size before each read, or watching it, would leave a race. Running on a copy in memory would hide a failing disk until the next start, and needs the storage library's private fields.
