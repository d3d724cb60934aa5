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
the first revocation had ended with its issuer; too few replicas answered the question; or the first revocation had never reached the replicas.

**Fix.** `enrol` gives a name a new key only once a majority of the replicas has stored the old key's revocation. So there is no later key if this command is the first to give them that revocation.
In every other case in which it finds no key, `revoke` now fails, names the node and the reason, and says what to do. It has still revoked every key that it knows.

**Tests.** `operator.TestRevokingAKeyThatNothingShowsDoesNotSucceed`, `operator.TestANewIssuerDoesNotHideALaterKey` and `operator.TestANodeGetsANewKeyOnlyOnceTheReplicasKnowOfItsRevocation`.
`operator.TestAnOldBackupDoesNotReadmitARevokedKey` expected success in the second case, and now expects the error.

**Cost.** Repeating a `revoke` that has succeeded now fails, since that looks the same as a restored folder. `bench.TestChangeStolen` did that, and no longer does. Repeating one that reached no replica still succeeds.
A worker or gateway cannot be enrolled again until its revocation has been published. The folder notes that in an empty file in `revoked`.

**What failed.** Making replicas wait too. An operator who has revoked two of three replicas could then never publish anything again, since that takes a majority with valid keys.

## A replica's key that left no trace

**How it showed.** A replica could therefore be enrolled again before its revocation was published. If the folder was then lost before any command had reached a replica, and the new replica did not answer, its key had left no trace.
The same held if one of the others had stored the revocation together with the new replica, and then lost its disk. `revoke` from an earlier backup succeeded, and the key lasted until its first certificate ended, after 7 days.
No check in `revoke` can help, because the folder and the replicas are then exactly as they would be for an ordinary first revocation.

**Fix.** Such a key does not work until it has left a trace. The replica gets a certificate that ends before it begins, so every node refuses it, whatever its clock says. The operator can still call the replica, as it can any whose certificate has expired, because it knows the key.
`renew` first sends the revocations. It releases the new key's certificate only once a majority of the replicas, not counting that one, has stored them. If the folder is lost before that, the key is worthless.

**Tests.** `operator.TestRevokingAReplicaLeavesNoKeyThatLeftNoTrace` and `operator.TestANewReplicasKeyWorksOnlyOnceTheOthersKnowOfItsRevocation`. The first replaces an expected failure which demanded that `revoke` fail.
It now demands that no replica accept the later key if `revoke` succeeds. On real processes, we also revoked two of three replicas and brought them back, with `renew` and with the recovery from a theft. Rounds resumed both times.

**Cost.** After enrolling a replica whose `revoke` failed, the operator must run `renew`, and `enrol` says so. The replica needs no more peers than before, since it serves nobody until it has heard from that same majority. No format changes.

**Not built.** A revocation could name a node in place of a key, and cover every certificate that lacks a later counter or date. That changes the certificates and the sync message, and halves the room for revocations.
A restored folder that did not know the latest counter would enrol nodes that everyone refuses, and a date would let a key survive that was made on a fast clock.

## Replicas that have not caught up

**Found by** a tester of that fix, on real processes. Of the two replicas that had stored the first revocation, one was down, and one had come back with an empty or old disk. `revoke` from a restored folder said "Revoked", and the stolen worker became ready.

**Cause.** The command took the answers of any majority as proof that there was no earlier revocation, even if those replicas said that they were stale.

**Fix.** It needs every replica, or a majority that has caught up. The one exception is a revoked replica that is itself the only one missing. Its earlier revocation would have been stored by a majority without it, and one of those still has its disk.
Without that exception, replacing a dead replica during a stall would end in an error (`e2e.TestANewMachineEndsTheStallThatADeadReplicaCauses`).

**Test.** `operator.TestAStaleMajorityDoesNotRuleOutALaterKey`.

**Cost.** During such a stall, `revoke` of any other silent node reports that it cannot rule out a later key. So does `revoke` of two dead replicas of five. It has still revoked the keys that it knows, and the nodes can be enrolled again.

## A replica whose certificate is withheld could not be called

**Found by** the tester of the fix that withholds a new replica's certificate, on real processes. It was a regression. One replica was dead, and another had a new key. `publish` and `revoke` could not call the latter, so they reached no majority,
and the dead one could not be given a new machine. That in turn kept the certificate withheld.

**Cause.** Only `renew` knew such a replica by its key.

**Fix.** Every command that sends something to the replicas does (`knowWithheld`).

**Test.** `operator.TestTheOperatorReachesAReplicaWhoseCertificateIsWithheld`.

**Cost.** None.
