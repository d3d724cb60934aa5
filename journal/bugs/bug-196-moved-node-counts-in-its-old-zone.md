# Bug 196: a node that had moved was counted in its old zone

**Found by** an independent test of the operator's tools.

**How it showed.** A replica got a new machine in another zone, by an edition that had yet to begin. `status` said that this zone could be lost, and its loss stalled the position.

**Cause.** A node is on its new machine as soon as the edition is published, but `status` took its zone from the edition in force. So did a gateway, when it judged whether it reaches other zones.

**Fix.** `Network.Located` gives a round's edition with each node where `Network.Node` says that it is. Both use it.

**Test.** `status.TestAMovedReplicaCountsInItsNewZone`.

**Cost.** None.
