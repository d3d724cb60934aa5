# Bug 211: an expiry was signed by the present edition's retention

**Found by** a review of the places that compute a fact about a past round from the present configuration, at commit 0695a79b.

**How it showed.** In a test of one replica, an edition shortened the retention, and the ledger was then lost. The replica signed an expiry for rounds that were still within their own retention. With that proof, one gateway that lacked a board could end a desk's search while other gateways still had it.

**Cause.** `serveExpiry` used the retention of the edition in force.

**Fix.** The expiry ends at the first round whose own edition's retention has not passed.

**Test.** `replica.TestAnExpiryFollowsEachRoundsOwnRetention`.

**Cost.** In that case, later rounds have no signed expiry until the longer retention has passed, so a client needs two gateways to learn that they have expired.

**A related suspicion was wrong.** `reportedLength` waits for the reports of gateways whose edition has not begun. Such a gateway can already accept uploads, so leaving it out could lose an accepted onion. The wait costs a round only if both workers of an intake log have restarted.
