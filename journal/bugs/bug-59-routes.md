# Bug 59: a node with `routes` refused to start after an edition, or with an empty disk

**Found by** the independent review of lasting faults and procedures at commit 4cd39cd.

**How it showed.** The node exited with "routes: worker0.p2 is not in the network configuration". Either an edition had removed that peer, or the node had lost the edition that added it.

**Cause.** The node checked the names in `routes` against the edition that it held before it had asked its replicas.

**Fix.** A route to a node that is not listed is ignored. `doctor`, which first fetches the newest edition, warns of it.

**Tests.** `config.TestANodeRestartsAfterAPeerInItsRoutesIsRemoved`, `config.TestANodeWithAnEmptyDiskStartsWithARouteToANewerPeer` and `doctor.TestARouteToAnUnlistedPeerIsReported`.
The last replaces the case of `config.TestBadFilesGetClearErrors` that demanded the refusal.

**Cost.** A mistyped number in a name no longer stops the node.
