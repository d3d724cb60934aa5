# Bug 63: a worker with an empty disk never joined once all its replicas had moved

**How it showed.** Over time, every replica of a position got a new address. A worker then lost its data folder, and waited "for a majority of the replicas" for good.

**Cause.** The procedure. A node stores later editions in its data folder. Without that it has only the `network.toml` of its enrolment, and it may call only the replicas listed there.

**Fix.** The steps for moving a replica now include copying `network.toml` to every node of the position. `doctor` warns if a node's file has an old address for any replica, and fails if it has for all.

The node does not update that file itself, because its folder of keys is read-only in every deployment. It does not ask other nodes either, because a node that may have missed revocations must trust as few peers as it can.

**Test.** `e2e.TestAWorkerWithAnEmptyDiskCatchesUpAfterItsReplicasHaveMoved`, which now takes that step because the guide says so, and runs `doctor` before and after it.

**Cost.** One more manual step for each move. If it is left out every time, the node still fails to join, until the file is copied.
