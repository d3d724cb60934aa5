# Bug 72: one stolen replica could make another discard its ledger

**Found by** the reviewer who tried to break the ledger's fixes.

**How it showed.** A replica restarted, and one peer claimed to lead a ledger that begins at round 2^40. The replica deleted its own ledger and joined that one.
It then refused the honest replicas for good, and `ledger replace`, which the guide prescribes after a theft, refused its folder.

**Cause.** A replica believed any one running peer about a later ledger.

**Fix.** It moves to a later ledger only if a majority of the replicas say that they have it. An admission needs such a majority anyway.

**Test.** `ledger.TestOneReplicaCannotMoveAnotherToALaterLedger`.

**Cost.** After a `ledger replace`, a replica with an empty or older folder must itself reach a majority, and not only the leader.

**What remains.** Raft trusts its members, so a stolen replica can still stop its position or write records until it is revoked. The guide therefore still says to replace the ledger.
