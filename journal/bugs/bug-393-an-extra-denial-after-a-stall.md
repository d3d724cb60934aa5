# Bug 393: A gateway could send one more denial than it was asked for

**Found by** the audit's standard plan with seed 1, at commit d703beb4. The fix in commit 59708470 caused it, so no release has it.

**How it showed.** Around a stall of position 1's ledger, five onions each got one more outcome on a TLS connection than they had requests, among 100,120 uploads over TLS. In the two that we traced, every copy was the same *not included*. No other rule was broken, and no message was doubled.

**Cause.** A gateway caches what it has found for claims over TLS. In a stall the replicas may give no proof, so the cache holds a denial without one. `queueClaim` answered the next claim from the cache, and also queued it for another try at the proof. That try answered it again. *Aborted* was doubled in the same way, and so were denials for cold rounds.
The run's record was not kept. We found this cause by reading, and it fits all that was noted.

**Fix.** A claim is either answered from the cache or queued. It is queued for another try at the proof, unless the previous claim's try has yet to end. A client whose connections are shorter than a slow gateway's lookups therefore still gets its denial.
We found no other path that both answers a request and keeps it. Replies and datagrams never took this one.

**Tests.** `gateway.TestEachClaimForAnUnprovedDenialGetsOneOutcome` fails in all four of its cases without the fix.
One run of the standard plan with seed 1 and the fix, on six cores of an overloaded machine, doubled nothing among 97,045 uploads over TLS. **It failed other rules** in rounds 119 to 122, around the flood's start: *false refusal* 17 times, *left out* four times and *no outcome* once. Its own writes took up to 5 s then, so it was probably starved. It was not repeated.

**Cost.** While the replicas give no proof, a repeated claim over TLS waits for a lookup. If its connection ends first, the client needs one more claim.
