# Bug 347: a first `go test ./...` took over five minutes

**Open in part.**

**Found by** timing it with an empty build cache, on two cores of a machine whose other cores were busy.

**How it showed.** It took 5m12 and 576 CPU-seconds, where the README promises five minutes.

**Cause.** Nothing enforces the limit of half a CPU-second for a quick test, and newer tests took up to six seconds. The packages' tests added up to 226 s, where they had [taken 162 s](../flaky-tests.md#the-time-of-a-first-go-test-).

**Fix.** The slowest now need the tag `full`. CI runs them as before, at the same sizes.

**Tests.** These are single runs on two cores of their own, while the machine's other cores were busy.

| tests moved | wall time | CPU time | the packages' tests, added up |
|---|---|---|---|
| none | 5m12 | 576 s | 226 s |
| 21, while others were added | 5m16 | 590 s | 218 s |
| another 64, which had taken 60 s | 6m25 | 726 s | 196 s |

In the last run the machine was slower: `sim.TestSchedules` took 8.3 s, against 4.8 s in the run before. One further run was stopped after seven minutes, and one was void because a file was missing.
**No run has met the five minutes.** Moving tests cannot achieve that on so busy a machine, and we did not measure an idle one. No test is expected to fail, because its result would depend on the machine's speed.

**Cost.** A plain `go test` runs fewer tests. Most of its time goes to the compiler and the linker, so a slower machine can still miss the five minutes.

*Later:* one run at 9409d45d passed in **4m36** and 523 CPU-seconds, with the empty cache and the temporary files in memory, on two cores of a busy machine. No further test was moved.
Of its two parallel jobs' time, compiling took 279 s, linking 52 s, `vet` 46 s and the tests 160 s. The slowest test took 12 s, and is the only one that starts a network. The margin is smaller than the spread between runs, so the bug stays open.
