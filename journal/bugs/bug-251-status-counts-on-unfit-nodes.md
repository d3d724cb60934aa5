# Bug 251: `status` counted on nodes with a full disk, or without the signing key

**Found by** independent tests with disk faults, and of the operator's tools.

**How it showed.** `status` promised any machine while a worker or a gateway was full, and the loss of another then left one upload in each round. It promised a power cut while a replica had 6 MiB free, and that one did not start again.
After a `rekey` it made both promises, although only one replica had the new key.

**Cause.** *Survives* counted every node that was ready. A gateway had no way to say that it was full, and a replica checked for the newest signing key only when it started.

**Fix.** A failure is a risk if what it leaves needs a full node. A replica with under a tenth of its reserve, or without the newest key, counts as one that a power cut would stop. The second is also not ready.
A full gateway adds the header `Disk-Full` to the response by which `status` already tests its disk. Its refusals showed that to any client before.

**Tests.** `status.TestANodeThatCannotDoItsPartIsNotCountedOn`, `node.TestAReplicaWithoutTheNewestSigningKeyIsNotReady` and `gateway.TestAGatewaySaysThatItsDiskIsFull`.

**Cost.** None. A full node stays ready, since it must go on serving replies and boards.
