# Bug 208: a replica served a commit whose copy it had failed to sync

**Found by** a review of the ledger's writes, at commit 0695a79b.

**How it showed.** In a test whose syncs of the `recent` files never happened, the replica went on serving commits. etcd writes its database only every 0.1 s, and `ledger replace` does not read the log. So after a power cut and the loss of the other disks, the new ledger could have lacked a commit whose replies some clients already had.

**Cause.** `noteRecent` ignored the errors of its write and of its syncs.

**Fix.** After such an error the replica removes the file and stops, with advice to check the disk, as it does when etcd cannot write. The commit never reaches its view.

**Test.** `ledger.TestACommitWhoseCopyIsNotSyncedIsNotServed`.

**Cost.** A replica whose disk fails only these writes now counts as down.
