# Bug 52: a line used round keys under a signing key that had been replaced

**Found by** the independent review of privacy at commit 4cd39cd.

**How it showed.** A thief with a stolen signing key and the other two positions announced five rounds to a client that was an edition behind. The client then got the edition that replaced the key, and still used those rounds' keys.

**Cause.** A session kept each verified announcement whatever editions came later, and ignored the true one for a round that it knew.

**Fix.** A session keeps the edition under which it verified each announcement. If the round's edition now has another signing key, the announcement counts as unknown, and the session asks again.
An edition that changes no signing key costs nothing. A line also looks again just before it composes, 4.5 s after it has fetched the keys.

**Tests.** `client.TestAReplacedSigningKeyIsNotTrustedOnceItsEditionIsKnown` and `TestAnEditionThatComesJustBeforeComposeIsHeeded`.

**Cost.** A line that learns of a new signing key within 9 s of an upload may miss that round.

**What remains.** An onion that has been composed when the edition comes is still sent.
