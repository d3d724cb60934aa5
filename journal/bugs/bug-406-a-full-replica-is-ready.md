# Bug 406: A replica with a full disk was ready, and `status` counted on it

**Found by** an independent test of the operators' tools, at commit 56c41323.

**How it showed.** With no free byte on one replica's disk, its `/readyz` answered 200, and `status` said that the position survives the loss of any zone. Another zone's replica was stopped. The full one exited at its next snapshot, and the position stalled.

**Cause.** The ledger's log is preallocated, so a replica with a full disk keeps its majority for up to 256 entries. Only workers of position 1 waited for room.

**Fix.** A replica is not ready while it has under the 8 MiB that it needs to start. Table servers had the same gap, and now wait for room for the next issue's blocks. Both go on working for as long as they can.

**Tests.** `node.TestAReplicaOrTableServerWithAFullDiskIsNotReady`.

**Cost.** A rolling restart stops at such a node until its disk has room.
