# Bug 39: `--readmit` left the network stalled

**Found by** the independent review of security at commit 4cd39cd.

**How it showed.** The thief of an issuer revoked all the replicas. `revoke --old-issuers --readmit` reported success, and every round still aborted, even after restarts.

**Cause.** The other nodes had stored the thief's revocations. They could learn that those were undone only from the replicas, which they refused. A replica that had stored its own revocation also refused to start.

**Fix.** The replicas' new certificates carry the root's revocation ([bug 38](bug-38-thief-keeps-a-node.md)). Both ends of a connection between servers apply it before they judge the certificate, so the next handshake undoes the thief's revocations.
A node whose key was revoked by an issuer now starts, and its peers refuse it for as long as that holds. A node that the root revoked still does not start. The command succeeds only once every node has confirmed.

The alternative was to fetch revocations from revoked replicas, over a second client that ignores revocations. This way no node talks to a peer that it holds to be revoked.

**Tests.** `operator.TestReadmittedReplicasAreTrustedAgainByTheOtherNodes`, `config.TestANodeThatAnIssuerRevokedStarts` and `e2e.TestTheRecoveryFromAStolenOperatorFolder`.

**Cost.** A revoked node that is started by mistake now logs that its key is revoked, and does not exit.

**Limit.** The command still needs answers from all the replicas, or from a majority that has not restarted since the thief revoked it. Otherwise it refuses, and names the silent ones.

**A review found** that the thief could take all of a replica's 1,024 places for renewals. The publication that revoked its issuer was then refused, and the command had to be run again.
A replica now frees those places before it takes a publication's renewals (`operator.TestAThiefWhoFillsTheReplicasTablesCannotHoldUpTheRecovery`).
