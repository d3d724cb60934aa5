# Two open findings, and libraries in place of our own code

## Two open findings

Both come from the [attack on renewal and expiry](renewal-and-expiry.md#an-independent-attack). Each test below failed before its fix.

**An old backup of the operator's folder let a revoked key back in.** The backup renews the key, and revoking the old issuer undoes the revocation.
The replicas cannot tell the operator's revocations from a thief's, since one issuer signed both. Only the operator can.

| option | why not |
|---|---|
| sign all of the old issuer's revocations again | a thief who has revoked every node would then have shut the position down for good |
| one flag that overrides the refusal | an operator who must undo a thief's revocation would readmit a stolen key with it |
| **list the nodes, and demand that each is revoked again or named with `--readmit`** | |

The command asks the replicas for their revocations, and refuses unless all of them answer, or a majority that has caught up. A majority alone would not do, because a replica with an empty
disk knows none. Demanding one that has caught up would not do either, because replicas that the thief has revoked cannot catch up after a restart. `renew` already failed for such a key, with only "409 Conflict". It now names the nodes.
Tests: `TestAnOldBackupDoesNotReadmitARevokedKey`, `TestAThiefsRevocationsAreUndoneOnlyForTheNodesNamed` and `TestNoIssuerIsRevokedUntilEnoughReplicasHaveListedTheRevocations`.

The check cannot see a revocation that the replicas have forgotten. That happens when its issuer expires, or when a thief signs 256 newer ones. A backup also does not know of an issuer that was made after it, and so cannot revoke that one.

**A new edition ended the expiry up to 90 days before it began.** A round now carries no message if its own edition has expired, or the newest has. The newest still counts, so that operators can bring an expiry forward at once.
No format changes, so the vectors do not. The independent clients in `audit/` and `test/conformance` parse the date, and do not apply the rule.
The price is a gap if an edition begins after the one before it expires. A signer is shown that gap, the warnings and alerts count it, and users are told when it ends.
`TestANewEditionEndsTheExpiryOnlyWhenItBegins` replaces the test that recorded the old behaviour.
