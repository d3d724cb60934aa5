# Bug 151: after an outage, a client could go two periods without asking for keys

**Found by** a run of 660 new schedules of `sim.TestLargeFloodSchedules`, of which seed 710303 failed. It has not been shown on real processes.

**How it showed.** All the gateways were down for 35 s. A few datagram clients of 250 then had no round keys for two periods after the repair, and missed both rounds. The seed failed 30 times in 36.

**Cause.** The fix of [bug 34](bug-34-late-replies-under-loss.md) lets claims overdraw the retry budget, and assumed that a poll still gets its first try. But there is only one poll. If it was unanswered when its round closed, it went on
for the next round as a retry, and waited for the debt to be repaid.

**Fix.** The first Poll for each round needs no token.

**Tests.** `core.TestEveryWantedRoundGetsAPollWhileClaimsAreInDebt`, which is deterministic, and that seed, which then passed 36 times in 36.

**Cost.** During an outage, up to one more datagram from each client in each period. The tests of crowds in congestion pass unchanged.
