# Bug 140: a restored issuer's revocation could end before the key that it revoked

**Found by** a tester of the operator's procedures, by reading. We reproduced it in a test.

**How it showed.** An operator restored a backup whose issuer had nearly expired, while the nodes had certificates from a later one. `revoke` succeeded, although its revocation would end days before the stolen node's certificate.

**Cause.** A revocation ends with the issuer that signed it. That is enough only for the certificates of that issuer and earlier ones.

**Fix.** `revoke` still publishes the revocation. It then fails if a replica's certificate, or a later one of the revoked node, outlasts the folder's issuer. The error says to make a new issuer and revoke the old ones, which ends the key for good.
Nodes are renewed together, so the replicas' certificates stand for that of a node which does not answer.

**Test.** `operator.TestARevocationThatEndsBeforeTheKeyDoesNotSucceed`.

**Cost.** One more handshake with each replica, in parallel with the other checks.
