# Bug 318: nodes dialled a revoked peer without a pause

**Found by** the tester of [bug 172](bug-172-refused-handshakes-take-the-processors.md).

**How it showed.** A revoked node that still ran cost a small network about 150 handshakes a second. No round was lost.

**Cause.** The backoff counted only the errors of the standard check of a certificate. A revocation is found by a later check of ours.

**Fix.** That check reports a revocation with the same type of error.

**Tests.** `rpc.TestARevokedPeerThatStillRunsIsNotDialledForEveryCall`.

**Cost.** A node that is enrolled again at the same address may be reached up to a second later.
