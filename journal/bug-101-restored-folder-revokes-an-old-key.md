# Bug 101: after a restore, `revoke` reported success and left the stolen node in

**Found by** a tester of the operator's tools.

**How it showed.** A worker was enrolled again, and the operator's folder was then restored from an earlier backup. `revoke` of that worker succeeded, and the worker went on taking part in rounds.

**Cause.** The command revoked the key in the folder, which was already revoked, and compared it with nothing.

**Fix.** After it has published that revocation, `revoke` asks the replicas for the node's renewal, and revokes its key too. If there is none, it revokes any valid key that the node presents in a handshake.
A first version asked the node only if the folder looked old, and a tester showed that a new issuer hides that.
If the folder's key was already revoked and no later one is found, it fails, and says to revoke the old issuers.

**Test.** `operator.TestARestoredFolderRevokesANodesLaterKey`.

**Cost.** `revoke` makes one more call to the replicas for each node, and the request has one more field. It also calls each node that has no valid renewal, and waits a few seconds for one that is silent.

**What remains.** Nothing shows a key that was never renewed, whose node does not answer. The command fails in that case only if it can tell that the folder is old. It cannot if the backup was made between a `revoke` and the next `enrol`,
and it takes a revocation by an earlier issuer for part of the recovery from a theft. Such a key lasts until its first certificate ends, after 7 days. `operator.TestBugRevokingAKeyThatNothingShowsDoesNotSucceed` shows that, as an expected failure.
