# Bug 319: an issuer's thief can displace revocations

**Fixed.**

**Found by** the developer, a model, who [raised the limit on revocations](../every-revocation.md).

**How it showed.** The thief of an operator folder signs 1,024 revocations with late dates. A node that the operator had revoked was admitted again, which broke P70.
If the restored folder did not know of that revocation, the recovery then renewed the node's key under the new issuer, and said nothing.

**Cause.** The list has a limit, and dropped what had no room. The thief and the operator sign with the same key, so no rule can prefer the operator's entries.

**An attempt that failed.** We made a node prefer the entries that it already holds. A node that got the flood first still admitted the revoked worker, and two nodes' lists differed for good, which leaves a gateway without ticket keys. We undid it.

**Fix.** A list that overflows fails safe. A node keeps one entry more than the limit, as proof of the overflow, and orders the entries by issuer, the latest first. The issuer of that last entry then counts as revoked, with all earlier ones, so no dropped revocation matters.
Until `revoke --old-issuers`, nodes take no renewal. That command lists every node, and goes on only when each is revoked again or named in `--readmit`. [The decision](../stolen-keys.md#revocations) has the other options.

**Tests.** `netconf.TestAnIssuersThiefDisplacesNoRevocation` was the expected failure, and now also checks that the later revocation holds. `netconf.TestNoFloodReadmitsAKeyOrHoldsUpANewIssuer` tries each of four issuers as the stolen one.
`operator.TestTheRecoveryFromAnOverflowReadmitsNoRevokedNode` failed on the first form of the fix, in which a new issuer still renewed the revoked key. `netconf.TestAFloodDisplacesOnlyItsOwnPosition` now counts the one more entry.

**Cost.** The flood stops the position until the recovery. The thief could already do that, by revoking each node. A list that is exactly full has lost nothing, and `revoke` is still refused then, with the steps that empty it.
A node of the fourth release refuses an overflowed list. The thief can still enrol keys of its own until the recovery, as with any stolen issuer.

**Checked.** An independent tester, a model, read the change and its tests, and found nothing wrong. On real programs, it ran only the recovery without an overflow, which worked.
