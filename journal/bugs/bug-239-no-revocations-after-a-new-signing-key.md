# Bug 239: a line that started before a new signing key learned of no revocation

**Found by** an independent test of the clients, on real processes, at commit 0695a79b.

**How it showed.** A gateway was revoked, and position 1 replaced its signing key. Lines that started with the first edition never fetched `/revoked`, and greeted the revoked gateway.

**Cause.** The first Welcome's statement was under the new key, so the line could not verify it, and forgot it. The next Welcome came two to four hours later.

**Fix.** A session keeps each gateway's latest statement that did not verify, and checks it again after each fetch of an edition.
That alone did not pass the case: the line then asked the next gateway for the list, which was the revoked one, and waited 40 s for it. It now first asks the gateway that named the list.

**Tests.** `session.TestAClientLearnsOfARevocationUnderANewSigningKey`.

**Cost.** One more fetch, in a run that starts that way.
