# Bug 107: the recovery from a theft never ended if most replicas were newer than the backup

**Found by** the tester who tried to break the fix of [bug 37](bug-37-issuer-unknown-to-backup.md).

**How it showed.** Most replicas had been enrolled again since the backup. Steps 2 and 3 of the recovery then failed, and each said to run the other or to try again. The thief stayed in.

**Cause.** The commands know each replica by the key in the folder, so they could reach no majority. The guide said to enrol such nodes again at the end, which never came.

**Fix.** Step 1 now takes each such node's `cert.pem` from its machine. A replica that cannot be trusted is enrolled again at once. The errors name both remedies.

**Tests.** `operator.TestTheRecoveryEndsAlthoughTheReplicasWereEnrolledAgain` and `operator.TestAnOperatorIsToldToEnrolTheReplicasThatItLacks`.

**Cost.** The operator copies one more file for each such node.

**Rejected.** The commands could accept any valid certificate from a replica whose key they do not know. The thief can make such certificates, and could then pose as the majority that decides which issuers are revoked.
