# Bug 1050: A cut between two machines aborts a round

**Fixed.** An independent tester, a model, found it in the simulator.

**How it showed.** Two of a position's three machines could not reach each other, at a capacity of 750,000. The round aborted in position 1, and took 16 s in the others. At 9dc7ef3f it took at most 2.2 s.

**Cause.** A call that fails with `errSilent` becomes a probe of the same peer. The replicas vouch for that peer, so the detector never suspects it, and `wantsMore` counts the probe as under way even when it is overdue. No backup is ever asked.
A backup used to be asked before the call failed, and now waits for `Cost.Time`. With six machines, such cuts aborted rounds at 9dc7ef3f too.

**Fix.** `fanOutState.start` watches a probed peer with `watchDirectly`. Those rounds then took 5 to 6 s, and about 10 s with six machines. A late piece now also waits for only a quarter of `Cost.Time`.

**Tests.** `rpc.TestAPeerThatOnlyThisNodeCannotReachIsBypassed`, `sim.TestACutBetweenTwoMachinesCostsNoRound`.
