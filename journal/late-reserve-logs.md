# Reserve logs came too late when the first upload did

The code was added in 986e1121.

**How it showed.** `sim.TestReserveLogsReplaceASilentZoneInTime` failed once in CI, with no log. On 3a81626d it failed in 6 of 35 runs, on a busy machine.

**Cause.** It was not the machine's speed. The test's four clients choose their gateways at random. When all four began at a gateway of the silent zone, the first batch reached a live one 1.7 s before the deadline.
That gateway spent 1.5 s on the shard's three dead logs before it asked for reserve logs. The replicas stop waiting for such a request 1 s before the deadline, and had logged an empty reserve.
They had known for about four seconds which workers were silent. So a network with few uploads could lose all of a round's.

**Fix.** There are three parts. With only the first, and version 6's clients, the test still failed.

1. In the last sixth of a round, a replica proposes reserve logs by itself if each log of some shard has a silent worker. In this test that logs them 5 s before the deadline.
2. A poll tells gateways that the round has reserve logs, so they fetch them before they have a batch.
3. A gateway tries the reserve before any log that needs a worker which the reserve leaves out.

**Test.** The test is unchanged, except that it now prints what happened. `TestReserveLogsAreReadyBeforeAnyGatewayNeedsThem` has every upload come 2.1 s before the deadline, so it needs no bad luck.

**Rejected, without being built.** Asking at the first refusal leaves out a first batch that comes in the last second. Choosing a reserve in every round spends it before the restart for which it is meant.
