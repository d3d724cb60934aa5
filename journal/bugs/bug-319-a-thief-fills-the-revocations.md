# Bug 319: an issuer's thief can displace revocations

**Open.**

**Found by** the developer who [raised the limit on revocations](../every-revocation.md).

**How it shows.** The thief of an operator folder signs 1,024 revocations with late dates. A node that the operator had revoked is admitted again, which breaks P70, and `revoke` is refused for lack of room.
Both end with `revoke --old-issuers`, which a full list cannot hold up (`operator.TestAThiefWhoFillsTheReplicasTablesCannotHoldUpTheRecovery`). A displaced revocation that the restored folder does not know must then be made again by hand.

**Cause.** The list has a limit, and what it keeps must not depend on the order of arrival, or nodes would never agree.

**Why it has no fix.** The thief and the operator sign with the same key, so no rule can prefer the operator's entries.

**The attempt.** We made a node prefer the entries that it already holds, after the root's. The revoked worker then stayed out at a node that had its revocation before the flood, but `revoke` was still refused.
A node that got the flood first, as one with a new disk may, admitted that worker. The two nodes' lists still differed after ten exchanges, and `netconf.TestAFloodDisplacesOnlyItsOwnPosition` failed.
A gateway takes ticket keys only from a replica with the same list, so such a difference would also leave it without new keys. We undid the change.

We also considered these:

| rule | why it fails |
|---|---|
| Keep the oldest, or the newest issuer's. | The thief chooses its dates, and has the newest issuer. |
| Keep one entry for each listed node, with its certificate. | The thief can certify any number of keys under that name. |
| Treat an issuer that overflows the list as revoked. | That shuts out every honest node, and undoes the issuer's true revocations too. |
| Sign every revocation with the root key. | It works, but every emergency and every retired machine would need the key from the safe. |

Even the last would not shut the thief out, since it can give the revoked machine a new key.

**Tests.** `netconf.TestBugAnIssuersThiefDisplacesNoRevocation` is an expected failure.
