# Bug 138: `ledger replace` ran beside a replica that was waiting

**Found by** a tester of the operator's procedures, on real processes.

**How it showed.** Two of three replicas came back with empty disks, and the operator ran `ledger replace` without stopping them. It succeeded on all three, although the guide says that it refuses. The position stalled until they were restarted.

**Cause.** The command tested only the lock on etcd's log, and a replica that waits for the others runs no etcd.

**Fix.** A replica locks a file in its ledger folder for as long as it runs, and the command takes the same lock.

**Test.** `ledger.TestTheLedgerOfAWaitingReplicaIsNotReplaced`.

**Cost.** One empty file. A replica that is started while the command runs exits, and says why.
