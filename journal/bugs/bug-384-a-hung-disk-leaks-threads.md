# Bug 384: a worker with a hung disk leaked threads

**Found by** an independent test of the servers under disk faults, on real processes.

**How it showed.** A worker whose file system was frozen gained six threads each round. Go ends a process at 10,000 threads, which at that rate takes 14 hours with rounds of 30 s. The second release does the same.

**Cause.** Each round, every replica made the worker write a test file, and the worker began to delete old files. Neither looked at whether the earlier calls had returned.

**Fix.** `durable.Backlog` allows 16 such calls of each kind at once, and fails further ones. Logs, tables and pages are counted apart, so a table that cannot be deleted keeps no intake log on the disk.
A limit of one was rejected, because the replicas ask at the same moment, and because a single call that never returns would then keep a working disk out of use.

**Tests.** `entry.TestAFrozenDiskGetsALimitedNumberOfCalls`.

**Cost.** None while the disk works.

## The same in replicas, which also kept secrets

**Found by** an independent test of the fix, on real processes. The secrets were found by reading the code for that, and shown by unit tests.

**How it showed.** A replica whose disk hung for reads too gained five threads each round. A replica whose writes hung also kept the secrets of ended rounds in its memory, and ticket keys that had expired, until the disk answered.

**Cause.** Each round, the other replicas asked for its share, and it listed its folder to erase one. A round's secret was cleared only after all the round's steps had returned, and one of those stores the share. The loop that erases ticket keys also uses the disk.

**Fix.** Reads, writes and erasures of shares each have a `durable.Backlog`. So does the listing that a drained worker makes for each status report. A goroutine that never uses the disk clears a secret when its round ends, and another clears expired ticket keys each minute.

**Tests.** `replica.TestALimitedNumberOfCallsWaitForAHungDisk`, `TestAHungDiskKeepsNoRoundSecretInMemory` and `TestAHungDiskKeepsNoExpiredTicketKeyInMemory`. On real processes, the replica now levels off at 48 threads.

**Cost.** None while the disk works. The 16 writes that wait hold this replica's own shares, which give no secret by themselves.

## The ledger kept connections

**Found by** counting such a replica's open files, on real processes. It gained one about every eight seconds.

**Cause.** The ledger's leader keeps asking each member for its version. etcd answers from its database, whose lock the hung write holds, and the request keeps its connection after the leader has given up.

**Fix.** Those requests have a `durable.Backlog` for each peer. Raft's messages are not limited.

**Tests.** `ledger.TestOnlyVersionRequestsAreLimitedWhileTheDiskHangs`.
