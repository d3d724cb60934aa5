# Bug 6: one wrong replica clock had effects

**Found by** the independent reviews of the servers and of the gateway and the client at commit 4cd39cd.

**How it showed.** With one of three replicas down and another's clock slow, every worker or gateway that started took the slow time. Rounds stopped, or the gateway refused its clients as *early*.
A worker that heard the slow clock first said that it had caught up with an empty disk. Two clocks that were ahead in turn, never together, deleted every board and closed two days of rounds.

**Cause.** The time is the latest that a majority of the readings have reached. With a bare majority, that is the slowest clock. A dead replica's last reading, right or wrong, was kept for ever.

**Fix.** The time that was last agreed stands in for a replica that does not answer (`clock/clock.go`). A running node uses its own. A worker or gateway that has just started has none, so the replicas
give those nodes their agreed time in place of their machines' clocks. A node that starts also waits up to 3 s for more answers if the first majority differ by over a second.
If none comes it takes the earlier time, as before, but as a guess: a replica does not pass it on, and a worker does not say that it is ready.

**Tests.** In `sim`: `TestTwoClocksThatAreWrongInTurnHaveNoEffect`, `TestOneSlowClockHasNoEffectWhileAReplicaIsDown`, `TestAWorkerIsNotReadyBeforeItsRepairDespiteOneSlowClock` and `TestOneSlowReplicaClockCostsNoClientItsRounds`.
In `clock`: `TestTheFirstAnswersDoNotSetAWrongTime` and `TestAReplicaThatIsDownTakesNoSideWithAWrongClock`.

**Cost.** A correction of the replicas' clocks reaches workers and gateways up to one poll later. A poll's answer has one more field, which older nodes ignore.

**A review found** that a worker or gateway still took the slow time if it started while one replica was down and the slow one had restarted. In such a dispute it now prefers a replica's agreed time to a machine's clock.
For that to be safe, a replica gives no agreed time from a jump of its own clock until it has read a majority again (`sim.TestOneSlowClockHasNoEffectOnNodesThatStartInAStall`, `clock.TestAReplicaDoesNotPassOffItsOwnJumpAsAgreed`).

**What is left.** If one of three replicas is down and another restarts, the position stalls whatever the clocks say. The restarted replica hears two clocks, and takes the earlier until the third replica answers.
If both running replicas have restarted, so does a node that starts then: nothing in the position can tell which clock is right.

**Rejected.** A node's own clock could break the tie. But a worker often shares its machine with a replica, and that machine's clock would then count twice.
