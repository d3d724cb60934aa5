# Bug 34: with a tenth of the datagrams lost, a reply could take 15 to 37 s

**Found by** the independent review of unreliable tests at commit 4cd39cd.

**How it showed.** `sim.TestLargeFloodSchedules` failed in about one run in a hundred of seeds 55, 56 and 60, because an accepted onion's outcome came over 15 s after the deadline.

**Cause.** The client asked too seldom. The gateways were not at fault: with the simulator instrumented, they answered all 1,017 Claims that reached them in 19 runs of seed 56.
The simulated network loses about one exchange in six, and a Claim may also go to a dead gateway.

- In seed 60 the client's uploads had emptied its retry budget, so its second Claim left 11 s after the first.
- In seed 56 the budget allowed six Claims to running gateways within the 15 s, and all were lost. The next round's uploads then took every token, which is [bug 3](bug-03-starved-claims.md).

**Fix.** Until half a period after the deadline, the Claim for an accepted onion may overdraw the retry budget by ten tokens. A Claim's timeout stops doubling at P/40 instead of P/20.
So at least eleven Claims fit before the limit, even if the first leaves as late as a gateway normally asks for.

No finite number of retries rules out a run of losses. If one gateway in three is dead, eleven Claims all fail about three times in a million, and only a client that has lost both copies of its Outcome needs them. The test is unchanged.

**Test.** `core.TestLostClaimsAreRepeatedInTimeAfterManyUploads`, which is deterministic.

**Cost.** A client that hears nothing after a deadline sends up to 14 more Claims at once than it did, and repays them: for up to two periods its uploads and polls by datagram get their first try and no retry.

**What failed.** Each of these kept the crowd of `TestACrowdRecoversFromCongestion` from recovering in time:
a separate bucket of 12 tokens for Claims; a reserve of 8 that is not repaid; an overdraft with no time limit; and an overdraft for onions that were never accepted.

**Checked.** Over 3,000 runs of the test's schedules on busy cores, at two commits and with 200 each of seeds 55, 56 and 60, had no late reply. One of them failed in another way, which this fix had caused: [bug 151](bug-151-claims-starve-polls.md).
