# Bug 792: A client that had moved could send its first claim to the zone that had failed

**Fixed.**

**Found by** the history of the slowest reply, in each of three runs of `workloads/scale/zone-slow.toml`.

**How it showed.** A client's onion was accepted in the zone that then failed. It sent its first claim to another gateway of that zone, and had its reply after 33 to 41 s.

**Cause.** The first claim goes to [a third zone](../lost-zone.md#the-choice), which the client works out when it sends its hedged claim. Under overload it sends none. If it had moved since its last one, it used its earlier gateway's third zone, which could be its present zone.

**Fix.** That claim now avoids the zone of the gateway that accepted the onion. A client that has never sent a hedged claim still asks that gateway first.

**Test.** `core.TestTheFirstClaimOfAClientThatHasMovedLeavesItsZone`. Without the fix, 101 of 200 clients claim in the same zone. The scale model was not run again.
