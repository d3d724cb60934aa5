# Bug 540: A skipped probe could show when a step of the last position ended

**Found by** reading the probe against invariant 5. It was never released.

**How it showed.** A worker skips a part of its probe while a round's mixing has not stopped, and anybody on its link sees whether it did. Position 2 can deliver its output just before the cutoff.
The skip then told it whether position 3's step had ended by a known moment. That step's duration depends on which onions share a mailbox, by some nanoseconds for each pair.

**Cause.** The step that gathers a bucket has no jitter of its own, because the step that waits for it has. At the cutoff that one stops waiting, so its jitter no longer follows the gathering.

**Fix.** At position 3, the probe may run only after a further jitter, which begins when all of the mixing has stopped.

**Tests.** `worker.TestNoProbeRunsBesideAShuffle`, whose second case ends a step a microsecond before the probe.

**Cost.** With periods of under 7 s, position 3 sometimes skips the first parts of its probe.
