# Bug 844: Two workers on one machine counted as two zones

**Fixed** for new editions.

**Found by** an independent tester, a model.

**How it showed.** An inventory named no zones, and had two of position 1's workers on one machine. No tool objected. That machine was lost with both copies of some replies, which were then *expired* although their partners had seen *delivered*.

**Cause.** A node that names no zone is in a zone of its own. The manual said that of each machine, and the tools compared only the zones' names.

**Fix.** An operator's part is refused if two replicas, or two workers of position 1, share a host and name no zone. Deriving the zone from the host in the nodes themselves would have changed what signed editions mean, and where their replies are sought.

**Test.** `operator.TestALayoutMustSurviveEachZoneThatItNames` has two more cases, which fail without the fix.

**Cost.** Such an operator must name a zone before the next edition, and is exposed until then. The changelog has the step. Two names for one machine still cannot be told apart.
