# Bug 327: a restricted source that reconnected was shown to every journalist

**Found by** an independent test of privacy, by reading the code.

**How it showed.** The new request, and all that the source wrote after it was accepted, had no restriction.

**Cause.** A request always began unrestricted.

**Fix.** A request takes the readers of the conversation that it claims to continue, once its tip is whole. A false claim can only hide the claimant's own request from some journalists. A declined request that knocks again began unrestricted until bug 397 was fixed.

**Tests.** `messenger.TestARestrictionFollowsASourceThatReconnects`.

**Cost.** None. While its pieces arrive, every journalist sees a request without a text.

**An independent test of the fix** found that the restriction was only in memory, and was lost at a restart once the old conversation had been removed. A removal now first saves such requests.
