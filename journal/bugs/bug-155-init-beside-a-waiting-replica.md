# Bug 155: `ledger init` ran beside a replica that was waiting

**Found by** a tester of the fix of [bug 138](bug-138-replace-beside-a-waiting-replica.md), who read the code.

**How it showed.** On real processes, we started three new replicas and only then ran `ledger init`. It succeeded on all three, and the replicas went on waiting.
By our reading, the command could also remove the log of a replica that was joining the others at that very moment.

**Cause.** A waiting replica had read its disk already. The command also cleared the ledger's folder after it had seen no log there.

**Fix.** A replica that waits with an empty folder notices a new ledger, and inspects its disk again, as a restart would. The command no longer removes anything.

**Tests.** `ledger.TestAWaitingReplicaNoticesItsFirstLedger` and `ledger.TestInitRemovesNothingFromTheSameLedger`.

**Cost.** Such a replica lists its folder ten times a second.

**What failed.** Taking the lock, as `ledger replace` does. [On Kubernetes](../../deploy/README.md), the command runs in the replica's container, and so always beside it.
