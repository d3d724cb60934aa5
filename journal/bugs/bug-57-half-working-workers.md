# Bug 57: a worker that answered pings but could not fetch pieces slowed every round

**Found by** the independent reviews of lasting faults and procedures and of the promises at commit 4cd39cd.

**How it showed.** With one worker in each position whose own calls were dropped, every round took 12 s and not 1.2 s. If those workers still reached their replicas, or lost only large packets, every round aborted.

**Cause.** The failure detector never suspects a worker that answers pings. Each stage of each round had to find anew that the worker was late, and healthy workers that waited for it were blamed too.

**Fix.** Only the worker itself can tell "I cannot fetch" from "I am waiting for my input", so it tests itself (`worker/selftest.go`). While it is being pinged, it fetches 10 KiB from another worker each second.
If twice in a row no worker answers, or the others reach a working ledger and it does not, it answers pings with status 424, *impaired*. The detector then suspects it, and it is replaced like a dead machine.
It is still asked, and still serves what it has stored, so a wrong verdict costs duplicate work and, at position 1, sends uploads to other intake logs.

**Tests.** In `sim`: `TestAWorkerThatCannotCallCostsARoundAtMostFiveSeconds`, in which the rounds now take 1.2 to 1.7 s, `TestRoundsCommitWhileOneWorkerOfEachPositionCannotCallOtherWorkers`,
`TestRoundsResumeWhileOneWorkerOfEachPositionLosesLargePackets`, `TestNoWorkerBlamesItselfForAnothersFault` and `TestACorruptNeighbourMakesNoWorkerImpaired`.
On real processes, the audit's plan `calls` with seed 9614 committed 9 rounds of 9, where it had committed 7. Only the three faulty workers called themselves impaired.

**Cost.** One new endpoint, and up to 10 KiB a second for each worker, or 40 KiB after a failed test. An older node takes status 424 for an ordinary answer, so nodes can be upgraded in any order.
In an overload it added no duplicate work. With 24 nodes and the load on one core, at a period of 10 s, no worker called itself impaired. Each figure is from one run of five rounds:

| clients | CPU-seconds a round, before | after | slowest reply, before | after |
|---|---|---|---|---|
| 120,000 | 6.3 | 6.5 | 3.8 s | 4.4 s |
| 230,000 | 6.7 | 6.8 | 18.3 s | 18.1 s |

**What is left.** The test covers the links inside a position. [Bug 70](bug-70-worker-cut-off-from-other-positions.md) covers those to other positions. The verdict took up to 4 s, until [bug 114](bug-114-slow-self-test.md).

**Rejected.** Callers could remember a worker that its backup overtook, and ask both from the start. But an overload makes workers late too, and would then double their work.
A worker could hold back its pings when it hears no replica. That misses the other two faults, and silences every worker in a stall.
