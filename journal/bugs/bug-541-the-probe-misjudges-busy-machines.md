# Bug 541: The probe took work from healthy machines, and gave it back to slow ones

**Found by** logging every probe's times on the scale model and in the simulator, with the first version of the fix of [bug 475](bug-475-a-slow-gateway-keeps-its-clients.md). It was never released.

**How it showed.** In position 1, two of three calm probes called a healthy worker slow. In a congested round, three healthy workers were left out at once. A machine with a quarter of its link got its work back after one round without it.
In positions 2 and 3, that machine missed the replicas' second request for its result, so they forgot that it was slow.

**Cause.** In position 1 the probe gets only what the clients' traffic leaves of a machine. The replicas asked for the result again at the roll call, when a slow link was still full.
Two more faults were found by reading. With periods of a second or two, one hiccup could count as crippling. With more buckets than shards, a slow worker's shard could go to a worker that had no room.

**Fix.** Position 1 has [its own ratios](../slow-gateways.md#the-probe-in-position-1), and each probe is rated once. Short periods need two probes that agree. There must be room for both shards and buckets.

**Tests.** In `replica`: `TestAMachineThatLooksFastOnlyBecauseItIsIdleGetsNoWork`, `TestNoMachineIsTakenFromAnOverloadedEntry`, `TestASlowWorkerThatMissesOneAnswerStillGetsNoWork`,
`TestOneHiccupMovesNoWorkWherePeriodsAreShort` and `TestASlowWorkerKeepsAShardThatNobodyHasRoomFor`.

**Cost.** In an idle position 1, a machine at half speed goes unnoticed. With short periods, a slow worker keeps its work for one more round.
