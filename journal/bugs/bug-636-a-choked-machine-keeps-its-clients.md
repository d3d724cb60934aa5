# Bug 636: A machine with a full link was sometimes not called slow

**Found by** `sim.TestOneNarrowLinkHardlySlowsARound`, which failed 2 of 42 runs after [the probe began to allow for other traffic](../late-roster.md).

**How it showed.** A machine of position 1 with a quarter of its link kept its gateway's clients for a second round, which took 25 s.

**Cause.** We logged the probes of 80 runs, and three went wrong. In two, the worker's result did not cross its link within 2 s, so it had no rating.
In one, the allowance had brought its time from an hour down to 2.2 s. A healthy neighbour whose cores had stalled then seemed slower, and position 1 takes away only one machine at a time.

**Fix.** If exactly one worker has fallen silent since the last probe, and its peers' fetches from it hung, its gateway sends its clients away. The allowance shortens a time at most fivefold.
The slow gateway was then named in each of 62 runs, once by the first rule, and the test passed 43 times in a row.

**Tests.** The one that found it, unchanged, and `replica.TestAWorkerThatIsTooSlowToAnswerLosesItsGatewaysClients`.

**Cost.** In a large network, a worker that hangs while its gateway is well makes that gateway's clients move for a round.
