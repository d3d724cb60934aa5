# Bug 79: `deaddrop-lab dev` kept a core busy, and its crowd did not start

**Found by** the developer who traced a test's occasional failure.

**How it showed.** `TestNetworkScripts/tip` failed once with "the knock may not have reached the desk", when two `dev` networks shared two busy cores. While tracing that we saw that `dev` printed no round,
and that its own process used most of a core.

**Cause.** `dev` plays a workload of 2³¹ rounds. Before it starts, the generator bounds its number of sockets, and that went through every round.

**Fix.** The bound stops a few rounds after the workload's last phase, since all later rounds are alike (`mostInRounds`).

**Tests.** `workload.TestAnEndlessWorkloadIsSizedLikeAShortOne`. `TestNetworkScripts/dev` now also waits for the crowd's first round.

**The script's failure.** We reproduced it, before the fix, by adding 32 or 48 busy loops to the network's two cores; with 8 it did not occur. Nearly every round of 1 s then misses its cutoff, and aborts.
The source's three tries of its knock were all in such rounds, and it stopped there, as it must to protect its knock budget. So no promise was broken. The script demands that rounds commit, as a test with
processors of its own may, and it is unchanged. The fix gives it back one of those processors. It will still fail on a machine so starved that no round commits.
