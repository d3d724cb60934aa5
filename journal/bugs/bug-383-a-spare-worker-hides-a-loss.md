# Bug 383: a spare worker that was switched off hid a loss

**Fixed.**

**Found by** an independent test of the servers under disk faults, on real processes.

**How it showed.** A drained worker was switched off when `status` allowed that, and the edition that removes it had not begun. Both copies of some new replies were then lost. Nothing was logged, their claims got no answer, and their two workers stayed unready.

**Cause.** Since bug 193, a file counts as lost only if every listed worker denies having it, once another edition has followed its round's. That included a worker which had been drained before the round.

**Fix.** `record.Sources` leaves out a worker that the outcome does not name, and that serves neither in the round's edition nor in a later one. For a round older than every known edition, all workers are still asked.

**Tests.** `record.TestAWorkerThatWasDrainedBeforeARoundIsNoSource`.

**Cost.** A worker may have made a third copy for an edition that was replaced before it began. If the replacement came late and drained that worker from an earlier round, this copy is no longer looked for. The holders' copies are.
A worker that is down, and that served in the round's edition or since, still delays the report until it returns or is removed, since it may have a copy.

## A worker that was spare too soon

**Found by** an independent test of the fix, on real processes.

**How it showed.** A worker was down, so no round named it. It was drained and started, `status` at once said that it may be switched off, and it was. A loss in a round from before the drain was then hidden as above.

**Cause.** A drained worker called itself spare when its disk had no copies. The other nodes cannot know that without asking it.

**Fix.** It now also waits until every committed round for which `record.Sources` may list it has lapsed (`entry.isSource`). Both use `record.MayHaveSucceeded`.

**Tests.** `entry.TestADrainedWorkerIsNotSpareWhileItIsASource`.

**Cost.** A drained worker with an empty disk now waits for one retention, like any other.

## A spare worker that is to return

Once an edition that returned a drained worker to service had been published, `record.Sources` listed that worker, even before the edition began. If it was still switched off, a loss was not reported, and its claims got no answer.

Counting only the editions that have begun was at first rejected. A node judged that by its own clock, and with a slow one it would leave out a worker that has returned and may hold the last copy.

**Fix.** An edition counts once it has begun by either the node's own clock or the time that the replicas have agreed. Both would have to be slow to hide a copy. Workers that an edition adds are judged in the same way, where only the node's own clock counted before.

**Test.** `entry.TestASpareWorkerIsNoSourceUntilItsReturnBegins` was the expected failure, and now also checks each slow clock.

**Verdict.** An independent tester, a model, drained a worker on real processes until `status` said that it may be switched off, and removed it, at no cost to any client. It read the rule for a worker that is to return, and repeated its test, but staged no loss.
