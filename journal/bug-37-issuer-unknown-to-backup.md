# Bug 37: a stolen issuer that the backup did not know stayed valid

**How it showed.** `revoke --old-issuers` printed "The earlier issuers are revoked", and every node went on serving the thief's worker. The restored backup was older than the stolen issuer.

**Cause.** The command revoked, by name, the issuers in the folder's `retired/`.

**Fix.** The root now signs one statement: every issuer made until this second is revoked, except the one with this key (`Authority.RevokeOldIssuers`).
It names the issuer to keep, and is dated when it is made, because a cut-off at the new issuer's date would miss an issuer from the same second. `issuer` dates the next issuer after the statement.
Known issuers are still revoked by name too, in case a wrong clock dated one in the future.

**Tests.** `operator.TestRevokingOldIssuersCoversOneThatTheBackupLacks`, `operator.TestRevokingOldIssuersEndsAnIssuerThatTheBackupDoesNotKnow`, `netconf.TestRevokingOldIssuers` and `e2e.TestTheRecoveryFromAStolenOperatorFolder`.

**Cost.** A revocation has a new flag, so the configuration sync message is now version 4, and version 3 is refused. Between nodes of the two versions no edition, revocation or renewal passes,
so upgrade all nodes of all three positions before the next edition or renewal is due. Files on disk are read as before.

**Limit.** The statement is dated by the operator's machine. It misses an issuer that the backup does not know of if that issuer's date is later, which takes a wrong clock and an issuer that is younger than the error. The guide says to check the clock.

A review reproduced that limit, with an issuer that a clock an hour fast had dated: the revocation succeeded, and the replicas still served the thief. The expected failure is `operator.TestBugRevokingOldIssuersCoversOneThatAFastClockDated`. Clients miss such an issuer too, since `issuers_from` is also a date.
No fix has been tried. Dating the statement later only moves the limit. A full fix must order issuers without a clock: each new issuer's certificate would name the last revocation, and an edition would name the issuer that was kept.
