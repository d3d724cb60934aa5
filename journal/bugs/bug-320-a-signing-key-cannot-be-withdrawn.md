# Bug 320: an operator cannot withdraw a stolen signing key alone

**Open.**

**Found by** a review of the journal. [privacy.md](../../docs/privacy.md#stolen-machines) described it, and the known issues did not.

**How it shows.** Someone has the honest position's signing key, and controls the other two positions. They announce round keys of their own to a client, and so skip the honest noise and shuffle. Nothing shows that.
Only an edition replaces the key, and they refuse to sign it. The client is exposed until its configuration expires, which is a year by default.

**Cause.** A client trusts a signing key until it hears otherwise, and the adversary controls all that it hears.

**The attempt.** We made `Adopt` remember a draft that one root has signed, and made `Route` refuse the signing key that this draft replaces. The test's check then held, and the package's other tests passed.
With the draft withheld from the client, it took the stolen key's announcement as before. This adversary controls the client's links and would withhold it, so the change protected nobody from it. It would also let a draft that was signed and then abandoned stop clients. We undid it.

**Why it is not fixed.** A client from which a withdrawal is withheld receives exactly what it would if there had been no theft. So no message of withdrawal can fix this.
The fix is trust that lapses unless it is renewed: a key from the safe would certify each signing key for a few days, and the announcement would carry those certificates. That changes the announcement, so every client and server must upgrade together, and it needs a key that is used every few days but is not stolen with the operator folder. We did not build it.

An operator can shorten the exposure today with `draft --expires`, at the price of more editions.

**Tests.** `netconf.TestBugAnOperatorCanWithdrawItsSigningKeyAlone` is an expected failure.
