# Bug 185: after a revocation had expired, an emptied replica did not copy the ticket key in use

**Found by** a tester, with real processes and an issuer that was nearly a year old.

**How it showed.** Position 1 revoked a worker, and the issuer that had signed the revocation then expired. Each replica was emptied in turn, and the gateways were restarted.
They ignored valid tickets, so most clients missed a round. They also sealed new tickets with a key from before the revocation, which the revoked node may have had.

**Cause.** An issuer's revocations end with it, so the *revocation level* falls. A replica refuses a key of a higher level than its own, because a stolen replica could otherwise plant one that
outlasts its revocation. So it refused the key in use, and took the earlier one, whose level was right again.

**Fix.** When the level falls, a replica draws a key at the new level. The others can copy it, and clients move to it with their next ticket.
A replica also stops passing on the keys from before the expired revocation. What it accepts from the others has not changed.

**Test.** `replica.TestAnEmptyReplicaCopiesTheKeyInUseAfterARevocationHasExpired`.

**Cost.** Each replica may draw one more key when an issuer expires. No format changes.

**What is left.** An emptied replica still refuses the key from before the expiry, whose tickets are valid for 24 more rounds. That matters only if all the replicas are emptied in that time, and a gateway then restarts.
`replica.TestBugAnEmptyReplicaCopiesTheKeyOfAnExpiredRevocation` shows the refusal.
A replica that was down from before the revocation until after the expiry also still passes on the earlier key, until that key is 12 hours old. It never learns of the revocation, and it refuses the replacement.
`replica.TestBugAReplicaThatMissedAWholeRevocationDoesNotListTheStolenKey` shows that. By reading, a replica whose clock is behind can pass the key on too.
Gateways distrust the key for as long as they, or any replica, have its replacement. So the revoked node can forge tickets only if every replica that had the replacement is down or has been emptied, and a gateway then restarts.

**Rejected, without being built.** Accepting a key of a higher level lets a stolen replica plant one. Counting revocations after their issuer has expired gives that power to whoever holds the expired issuer's key,
and only postpones the fall.

**Later.** [Epochs](../ticket-epochs.md) replaced the levels, and both expected failures now pass.
