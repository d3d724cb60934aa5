# Bug 38: the thief of an issuer kept a node after the revocation

**Found by** the independent review of security at commit 4cd39cd.

**How it showed.** Every step of the recovery succeeded. A replica whose links the thief controlled never heard of the revocation, counted itself up to date, got the new signing key, and served the thief's worker.

**Cause.** A node is up to date if a majority of its replicas answer, and a publication succeeds on a majority. Both assume that a thief has only a minority of the replicas' keys, but an issuer can certify them all.

**Fix.** No message can reach a node that is surrounded, so the operator has to be told.

- `revoke --old-issuers` renews every certificate, and puts the revocation inside it as an X.509 extension. A node applies it, and [stores it](bug-75-revocation-confirmed-before-it-was-stored.md), before it presents that certificate.
- The command then makes a handshake with every node of the replicas' newest edition, gateways included, and fails with the name of each that does not present it.
  Only nodes that the folder has revoked are left out, and the command lists them.
- `rekey` and `enrol` put the revocation into `signing.pem`, and a replica applies it before it uses a key from that file. That covers a replica that later loses its disk.

We did not ask the nodes for a report, because a gateway has no port on which an operator is authenticated.

**Tests.** `operator.TestAStolenIssuerCannotKeepAReplicaAfterItsRevocation`, `operator.TestConfirmationNamesEveryNodeThatMayTrustTheOldIssuers`, and `e2e.TestTheRecoveryFromAStolenOperatorFolder`, which follows the guide on real processes.

**Cost.** The command fails, after 15 s, while any node is down. Certificates are about 125 bytes longer from then on, and a handshake that shows an unknown revocation costs one more signature check.

**Limits.** A worker or gateway that later loses its disk, and is surrounded from its start, believes the thief until its first handshake with a real node. It then holds nothing that the thief could not make for itself.
Clients do not apply the extension, because a gateway could use that to recognise them. They learn from [the next edition](bug-68-clients-trust-a-stolen-issuer.md).
