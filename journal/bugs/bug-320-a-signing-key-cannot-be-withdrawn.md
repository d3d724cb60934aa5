# Bug 320: an operator cannot withdraw a stolen signing key alone

**Open in part.** It is fixed for a stolen signing key or replica, and open for a stolen operator folder.

**Found by** a review of the journal, by a model.

**How it showed.** Someone has the honest position's signing key, and controls the other two positions. They announce round keys of their own to a client, and so skip the honest noise and shuffle. Nothing shows that.
Only an edition replaced the key, and they refuse to sign it. The client was exposed until its configuration expired, which is a year by default.

**Cause.** A client trusted a signing key until it heard otherwise, and the adversary controls all that it hears.

**An attempt that failed.** We made `Adopt` remember a draft that one root has signed, and made `Route` refuse the signing key that this draft replaces. With the draft withheld, the client took the stolen key's announcement as before, so we undid it.
A client from which a withdrawal is withheld receives exactly what it would if there had been no theft. So no message of withdrawal can fix this.

**Fix.** Trust now lapses unless it is renewed. Each replica's certificate holds a lease of the signing key, which ends with that certificate, after 7 days. From `rekey` on, no renewal extends the old key's lease.
A client fetches the three leases from a gateway, and sends only idle onions in a round for which it lacks one. [The decision](../stolen-keys.md#leases) has the options.

**Tests.** `netconf.TestAnOperatorCanWithdrawItsSigningKeyAlone` replaces the expected failure, which gave the client a draft that this adversary would withhold. The new test withholds any part of the news, and demands the end within 7 days and not at once.
`client.TestALineIdlesOnceASigningKeysLeaseHasEnded` and `operator.TestNoRenewalExtendsTheLeaseOfAReplacedKey` check the two ends. `released.TestAWithdrawnSigningKeyLapsesWithoutAnEdition` runs real programs on the fourth release's folders.

**Cost.** After a network's first six days, each run of a client fetches 2.4 kB over TCP at its start, and again every two to four hours, together with the edition. A client that cannot make any TCP connection now sends no messages, and says so.
If no edition begins within 7 days of `rekey`, messages wait until one does.

**Left.** The thief of an operator folder has the issuer, and can renew the lease until the issuer or the configuration expires. Whatever key renews leases unattended is on that machine. Only the root key is elsewhere, and using it every week would take it out of the safe.
`netconf.TestBugTheThiefOfAnIssuerCannotRenewAStolenKeysLease` is the expected failure. A client whose clock is set back to before the lease's end can be shown old rounds, as with the configuration's expiry. Clients of earlier releases ask for no lease.

**Checked.** An independent tester, a model, skipped days on real programs. The command, a desk, `cover`, the client package and a client behind a SOCKS proxy talked after an upgrade from 358ee502, and the site did in Chromium. The client package also did after renewals, `rekey`, new issuers and expired certificates. On loopback, a visit's first message came in the same round as before. A held tip was never called posted, and the cause was shown, but beside *sending* and an estimate of seconds. Operators were not warned, which is [bug 1260](bug-1260-a-missing-lease-warned-no-operator.md). A folder that is restored from before `rekey` renews only the old key's lease, so messages stopped after 7 days, until the newest edition was accepted. Marking and overload were judged only by reading: a client that starts during an overload waits up to 20 periods for its first fetch, with no warning.
