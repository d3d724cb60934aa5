# Bug 70: a worker that cannot call the other positions slows every round

**This bug is open.**

**How it shows.** A worker reaches everyone in its own position, and answers every call, but its own calls to the other positions are dropped. A review of [bug 57](bug-57-half-working-workers.md) measured this in the simulator, with 3 and with 5 workers to a position:

| such a worker in | a round takes |
|---|---|
| position 1 | 2.3 s |
| position 2 | 4.6 s |
| position 3 | 3.4 s |
| all three | 13.5 s |
| all three, and the calls to it are dropped too | 5.1 s |

Every round committed. But with one in each position, a round needs far more than the 5 s to spare that a lost machine may cost, and a large round could abort.

**Cause.** The worker passes its self-test, which stays inside its position. So it is replaced only when it is late, and each stage of each round must find that anew.

**Test.** `sim.TestBugAWorkerThatCannotCallOtherPositionsCostsARoundAtMostFiveSeconds`, an expected failure.

**Why it is open.** The self-test could call the neighbouring positions too. But a corrupt neighbour could then choose which workers are impaired, by answering only the others,
and at position 1 those take no uploads. That design was rejected without being built. Stopping the worker ends the fault.
