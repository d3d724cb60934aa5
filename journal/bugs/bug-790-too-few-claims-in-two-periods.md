# Bug 790: Under overload, a lost reply had only three claims in two periods

**Fixed.**

**Found by** [the search for two missing replies](../late-not-lost.md#two-replies-of-run-43) on thirty machines.

**How it showed.** By calculation, with 2,000,000 datagram clients and 1% loss, one overloaded round in seven had an accepted onion without its reply after two periods.

**Cause.** An overloaded client sends no hedged claim, first claims after up to 3/4 of a period, and then about every 5/8 of a period. Those gaps protect a slow round, in which everybody claims. They stayed as long after the round had ended, when only a few hundred clients still claim.

**Fix.** In its second period, a client's oldest accepted onion is claimed at most a quarter of a period apart, if that is by datagram. It then has five claims on average, and such a round comes once in 1,800.

**Tests.** `core.TestAReplyComesWithinTwoPeriodsAlthoughThreeClaimsAreLost` has replies for 29 of 400 clients without the fix. `core.TestLastingLatenessGetsFourClaimsAPeriod` bounds the cost.

**Cost.** A stall gets about two more claims from each accepted client, once.
