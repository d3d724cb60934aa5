# Bug 37: a stolen issuer that the backup did not know stayed valid

**Found by** the independent reviews of security and of the recorded defects at commit 4cd39cd.

**How it showed.** `revoke --old-issuers` printed "The earlier issuers are revoked", and every node went on serving the thief's worker. The restored backup was older than the stolen issuer.

**Cause.** The command revoked, by name, the issuers in the folder's `retired/`.

**A first fix failed.** The root signed "every issuer made until this second is revoked, except this one". A review broke that with an issuer that a clock an hour fast had dated: the command succeeded, and servers and clients still trusted the thief.

**Fix.** Issuers are ordered by a counter, their *generation*, which the root signs into the issuer's certificate (`netconf.Generation`). No clock takes part.

- The root signs "every issuer up to generation G is revoked, except the one with this key". An issuer without a counter ranks below every counter.
- Only when a majority of the replicas has stored that does the root certify the kept key again, with G + 1. Later issuers inherit the number, and [`issuers_from`](bug-68-clients-trust-a-stolen-issuer.md) gives it to clients.
- So no issuer is ever ahead of what a majority knows. `revoke --old-issuers` asks a majority, and refuses if the folder is behind.
- `issuer` brings an old backup up to date. It asks the replicas with a certificate from the root itself, because the backup's issuer may be revoked.
  It has a majority store what it learnt before it uses the number.
- `rekey` refuses while a revocation has not reached a majority.

We rejected two other designs. A list of the valid issuers in each revocation would need an order among revocations, which is the same problem. Giving the issuer its new generation at once would
let an interrupted command leave an issuer whose number no replica knows, and the next recovery would then pick the same number.

**Tests.** `operator.TestRevokingOldIssuersCoversOneThatTheBackupLacks`, `…EndsAnIssuerThatTheBackupDoesNotKnow`, `…CoversOneThatAFastClockDated`, `operator.TestNoIssuerOfTheStolenFolderOutlastsTheRecovery`,
`operator.TestAWithheldRevocationDoesNotUndoTheRecovery`, `operator.TestNoGenerationBeginsUntilAMajorityHasTheRevocation` and `netconf.TestRevokingOldIssuers`.
On real processes: `e2e.TestTheRecoveryFromAStolenOperatorFolder` and `e2e.TestTheRecoveryFromAStolenFolderWhoseClockWasFast`.
`netconf.TestRevokingOldIssuers` demanded that an issuer with a later date stays valid, which was this bug. It now demands that of a later generation.

**Cost.** `revoke --old-issuers` publishes twice, and `issuer` asks the replicas first. Each of those can take 10 s more while a replica is silent.
The configuration sync message is version 5, and earlier ones are refused, so upgrade all nodes of all three positions before the next edition or renewal is due.
Stored revocations and editions that hold a date keep their meaning. A client of the previous release reads a generation as a date far ahead, so it refuses position 1's gateways after a recovery there until it is upgraded.

**Limit.** An earlier recovery goes unseen if the backup, the newest edition and a majority of the replicas all lack it. Replicas that lose their disks learn it again from `signing.pem` and from any handshake.
