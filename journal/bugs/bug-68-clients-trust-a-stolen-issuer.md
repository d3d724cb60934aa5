# Bug 68: clients trusted a stolen issuer for up to a year after the recovery

**Found by** the developer who fixed bug 38.

**How it showed.** We found it while fixing [bug 38](bug-38-thief-keeps-a-node.md). After every step of the recovery, a client with the newest edition still accepted a gateway that the thief had certified.
A thief on its path could then say *accepted* or *aborted* falsely, and hide boards.

**Cause.** Clients hear of no revocation. For one stolen gateway that lasts a week, or until an edition removes it. A stolen issuer can certify any gateway again, until it expires.

**Fix.** A position's part has an optional key, `issuers_from`. Whoever has that edition refuses every issuer of an earlier [generation](bug-37-issuer-unknown-to-backup.md). `rekey` sets it if the earlier issuers are revoked, so the edition that the recovery already needs carries it.
A later part keeps the value of the newest edition, so an old backup cannot undo it.

**Tests.** `netconf.TestAnEditionEndsTrustInEarlierIssuers`, and the client's check in `e2e.TestTheRecoveryFromAStolenOperatorFolder`.

**Cost.** A file without the key has the same encoding and signatures as before. An earlier release refuses a file with it, as it does any unknown key.

**Limits.** A connection or ticket that a client already has from the thief lasts until its next handshake, because a client must not react to an edition.

**A review found** two gaps, which are fixed.

- If the operator made one more issuer between the revocation and `rekey`, `rekey` silently left the key out. It now goes by the revocation (`operator.TestClientsRefuseAStolenIssuerAlthoughAnotherWasMadeBeforeTheRekey`).
- One damaged digit of `issuers_from` in `operator.toml` went into the next edition. That would have shut out the whole position, and no later part could lower the value.
  No part is now made with a generation later than that of the folder's issuer (`operator.TestADamagedDateOfIssuersGetsIntoNoPart`).

A later review found that a digit damaged downwards went unnoticed, and left clients trusting the thief. The value is now also compared with the revocation in `signing.pem` (the same test).
