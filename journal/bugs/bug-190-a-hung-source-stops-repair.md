# Bug 190: one worker's hung reads stopped another worker's repair loop

**Found by** a tester of the core, by reading, and then shown in the simulator.

**How it showed.** A worker lost its disk while the reads of the worker with the other copy hung. For as long as they hung, the first worker repaired no later round, learnt of no commit, and deleted no lapsed reply table.

**Cause.** A repair pass waits for all its fetches. A fetch ends if the other worker falls silent, but one that waits for its disk goes on sending heartbeats and answering pings.

**Fix.** The worker that is asked for a stored table or page refuses the call if its read takes longer than a period (`entry/copyreads.go`). Until that read returns, it refuses further calls for the file at once, and for any file if eight hang.
The caller tries again in its next pass. A timeout on the whole call was not used, because a large file could then never be copied over a slow link.

**Tests.** `sim.TestASourceWhoseReadsHangDoesNotStopTheRepairLoop` fails without the fix. `entry.TestAHungReadForAnotherWorkerIsWaitedForOnlyOnce` checks the limits.

**Cost.** No format changes. A file whose every read takes longer than a period is not copied from that disk. Each of the first eight files that hang may still delay a pass by a period.
