# Bug 850: text that followed a renewal by post went under the old keys

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** After a brief tip, a source's first post said that it renewed the keys. A copy of the desk that had only the first keys, which rest on X25519 alone, still read the second post. That lasted until the source's next read, which can be five hours. A first post that was a receipt renewed nothing.

**Cause.** A source posted only under keys that a row had confirmed, and only a text began a renewal. The weekly renewal and `post --renew` had the same gap.

**Fix.** A renewal counts from the moment when all of it is on the boards. A desk that catches up on many boards in one pass searches with the keys that its unshown renewals will give. Under the first keys, any post renews. If the renewal is lost, a row shows that the later text is lost too, and that text is posted again only after another renewal. So dropping a piece gains a corrupt position nothing.

We also considered refusing every text until a row has confirmed the renewal. That needs no change at the desk, but silences a source for hours just after it has begun to write.

**Tests.** `messenger.TestTextAfterAPostedRenewalIsUnderTheNewKeys` and `TestTextThatFollowedALostRenewalWaitsForAnother` fail without the fix.

**Cost.** A first receipt after a brief tip or a bare knock takes about 26 knocks, where it took one. A desk that is not upgraded misses text that follows a renewal if it reads both in one pass, and the source must then post it again. The text of the renewing post itself still goes under the old keys, and the guide now says so.

An independent tester, a model, then tried three posts after a renewal, with real programs, at a desk that was off, was restored from before its offer, or ran the previous release. Every text came once after the steps that were shown. A text behind a lost renewal is still called an addition to the tip, although the advice is right.
