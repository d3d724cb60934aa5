# Bug 101: after a restore, `revoke` reported success and left the stolen node in

**Found by** a tester of the operator's tools.

**How it showed.** A worker was enrolled again, and the operator's folder was then restored from an earlier backup. `revoke` of that worker succeeded, and the worker went on taking part in rounds.

**Cause.** The command revoked the key in the folder, which was already revoked, and compared it with nothing.

**Fix.** After it has published that revocation, `revoke` asks the replicas for the node's renewal, and revokes its key too. If there is none, it revokes any valid key that the node presents in a handshake.
A first version asked the node only if the folder looked old, and a tester showed that a new issuer hides that.
If the folder's key was already revoked and no later one is found, it fails, and says to revoke the old issuers.

**Test.** `operator.TestARestoredFolderRevokesANodesLaterKey`.

**Cost.** `revoke` makes one more call to the replicas for each node, and the request has one more field. It also calls each node that has no valid renewal, and waits a few seconds for one that is silent.

## A key that nothing shows

Nothing shows a key that was never renewed, and whose node does not answer. The command still succeeded in five such cases: the backup was made between a `revoke` and the next `enrol`; the folder had got a new issuer since its restore;
the first revocation had ended with its issuer; no majority of the replicas answered the question; or the first revocation had never reached the replicas.

**Fix.** `enrol` gives a name a new key only once a majority of the replicas has stored the old key's revocation. So there is no later key if this command is the first to give them that revocation.
In every other case in which it finds no key, `revoke` now fails, names the node and the reason, and says what to do. It has still revoked every key that it knows.

**Tests.** `operator.TestRevokingAKeyThatNothingShowsDoesNotSucceed`, `operator.TestANewIssuerDoesNotHideALaterKey` and `operator.TestANodeGetsANewKeyOnlyOnceTheReplicasKnowOfItsRevocation`.
`operator.TestAnOldBackupDoesNotReadmitARevokedKey` expected success in the second case, and now expects the error.

**Cost.** Repeating a `revoke` that has succeeded now fails, since that looks the same as a restored folder. `bench.TestChangeStolen` did that, and no longer does. Repeating one that reached no replica still succeeds.
A worker or gateway cannot be enrolled again until its revocation has been published. The folder notes that in an empty file in `revoked`.

**What remains.** A replica can be enrolled again before its revocation is published. If the folder is then lost before any command has reached a replica, and the new replica does not answer, its key has left no trace.
`revoke` from an earlier backup then succeeds, and the key lasts until its first certificate ends, after 7 days. `operator.TestBugRevokingAReplicasKeyThatLeftNoTraceDoesNotSucceed` shows that, as an expected failure.

**What failed.** Making replicas wait too. An operator who has revoked two of three replicas could then never publish anything again, since that takes a majority with valid keys.
No check in `revoke` can help, because the folder and the replicas are then exactly as they would be for an ordinary first revocation.

A first version also demanded answers from a majority that had caught up. That broke the replacement of a dead replica during a stall (`e2e.TestANewMachineEndsTheStallThatADeadReplicaCauses`), so any majority now counts.

**Not built.** A revocation could name a node in place of a key, and cover every certificate that lacks a later counter. That changes the certificates and the sync message, and halves the room for revocations.
A restored folder that did not know the latest counter would also enrol nodes that everyone refuses.
