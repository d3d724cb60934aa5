# Bug 70: a worker that could not call the other positions slowed every round

**Found by** the reviewer who tried to break the fix of bug 57.

**How it showed.** A worker reached everyone in its own position, and answered every call, but its own calls to the other positions were dropped. In the simulator, where a round takes 1.3 s, one such worker made every round take 2.3 to 4.6 s.
With one in each position every round took 13.5 s, which is far more than the 5 s that a lost machine may cost.

**Cause.** The worker passed the self-test of [bug 57](bug-57-half-working-workers.md), which stays inside its position. So it was replaced only when it was late, and each stage of each round had to find that anew.

**Fix.** While a worker is being pinged, it also fetches 10 KiB each second from every position that it needs (`worker/links.go`). It is *cut off* from one if four workers there have given it nothing for 3 s, while another worker of its own position has just had an answer.
It then refuses the pieces that wait for that position, and their callers turn to its backup workers at once. It goes on testing and fetching, and the first answer ends the verdict.

- **A position that is down or overloaded cuts nobody off,** since no other worker reaches it either. A test's calls stay open for 5 s, so a slow answer counts and costs no new handshake.
- **A corrupt position gains nothing.** It can choose who is cut off from it. But it could already make any worker refuse the same pieces, by answering that it has other keys. The verdict changes no answer to a ping, and so moves no upload.
- **Nothing depends on a secret.** The test has a fixed size, and involves no round.

**Tests.** In `sim`: `TestAWorkerThatCannotCallOtherPositionsCostsARoundAtMostFiveSeconds`, `TestWorkersThatAreCutOffFromOtherPositionsAreReplacedUntilTheyRecover`, `TestNoWorkerCallsItselfCutOffForAnotherPositionsFault` and `TestCorruptNeighboursThatFailTheLinkTestMoveNoUpload`.
With one such worker in each position, rounds now take 1.3 s. The round in which the fault begins took up to 4.7 s. The same holds if only large answers are lost.

**Cost.** One new endpoint, `/linktest`, and 10 KiB a second for each worker and position during a round, or 40 KiB if the first answer takes over a second. An older worker's refusal counts as an answer, so workers can be upgraded in any order.

**What is left.** A worker compares itself with the first four others in its position's list. If all of those are down or cut off too, it is replaced by lateness alone, as before.

**Rejected.** Calling such a worker *impaired* would let a corrupt neighbour choose which workers of position 1 take uploads. Failing its steps for good would let a wrong verdict lose a piece for the whole round.
