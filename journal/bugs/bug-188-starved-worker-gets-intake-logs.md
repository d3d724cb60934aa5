# Bug 188: a starved worker kept punctual uploads out of rounds

**Found by** a tester, with real processes, at periods of 6 and 10 s. Six such rounds at 30 s left nobody out.

**How it showed.** One of position 1's four workers ran for only 2 ms in every 170 to 500, as in [bug 115](bug-115-starved-worker.md), and said that it was starved.
At a period of 6 s, 4 of 12 rounds left out up to 28 of 80 lines, whose clients were told *not included*. With the same worker stopped outright, none of 10 did.

**Cause.** A stopped worker gets no intake logs, but a starved one volunteered for them in every round. It can be in two of a shard's three logs.
By reading, a gateway waits 300 ms, plus two of the first log's slow round trips, before it tries each further log. The last punctual upload has only 15% of the period, which is 0.9 s here.

**Fix.** A starved worker says so in its answer to `/boot`. The replica leaves such workers out of the round's intake logs, but only if they are a minority of those that could have them.
So at least two workers remain, and if half or more say that they are starved, the logs are assigned as before. The reserve logs are chosen as before, and every log still has two workers.

**Tests.** `sim.TestAStarvedWorkerGetsNoIntakeLog` fails without the fix. `sim.TestAStarvedWorkerGetsIntakeLogsIfTooFewOthersCan` and `replica.TestStarvedWorkersAreLeftOutOnlyIfTheyAreAMinority` check its limit.

The tester's case was run again at a period of 6 s, on three cores that the networks shared with one another and with builds:

| fault | without the fix | with it |
|---|---|---|
| One worker is starved for 12 rounds. | 6 rounds left out 69 lines. | In one run, the first round left out 4 lines. In another, the first left out 7, and a later one 3. |
| One worker of each position is starved for 7 rounds, with 40 lines. | 4 rounds left out 18 lines, in the tester's own run. | No line was left out. |
| All four workers run for 10 ms in every 120 to 200, for 12 rounds. | No line was left out. | No line was left out. |

**Cost.** The other workers take a starved worker's share of the uploads. The answer to `/boot` has a ninth byte while the worker is starved, which its answers to pings already showed.
That call has no version of its own. A replica without the fix refuses the longer answer, and so leaves the worker out even if too few remain.

**What was left.** A worker keeps the logs that it was given while it did not know that it was starved. That is so of the round in which the fault begins.
The verdict can also lapse, for instance if the other workers' timers are late too. It had lapsed just before the later round in the table was assigned.
Two later changes closed the bug. A shard's second log [no longer shares a worker](../placement.md) with its first if there are four, which alone made `sim.TestAWorkerThatStarvesAfterItWasGivenLogsKeepsNoUploadOut` pass.
And gateways now [hear from the replicas](../roster.md) that a worker is starved, and pass over its logs at once. We have no case that needs this: `sim.TestAnyOfThreeWorkersMayStarveAfterItWasGivenLogs` passes without it too.
The case was not run again with real processes.

**Rejected, without being built.** If a starved worker simply refused `/boot`, a position with two workers, or with three of which one has a full disk, would run no round at all.
A gateway could stop allowing for slow round trips near the deadline. But in a general overload it would then send each batch to every log, just when the workers have the least time.

**The tester of this fix** saw no accepted onion lost, and measured a cost. With three workers, of which one is starved, every log is on the other two. So all 10 rounds in which one of those restarted left lines out, against 5 of 10 without the fix. Fewer lines were left out in all: 58 against 142.
