# Bug 159: replies expired although a removed worker's successor had them

**Found by** a tester of the core, on real processes.

**How it showed.** One worker of a table died for good, and no gateway reached the other, so the round had a [pause](bug-82-replies-lost-while-both-workers-are-down.md). The operator removed the dead worker with `lost = true`,
and its [successor](bug-99-removed-workers-data-has-one-copy.md) copied the table, which ended the pause. Clients that never stopped asking got no answer, and were told *expired* 24 commits later: 14 and 19 accepted onions in two runs.

**Cause.** A gateway chose the workers for a lookup once, and then retried those two until the round expired. Later claims for that shard waited behind that lookup.

**Fix.** Twice in a period, a lookup that is still waiting checks who should have the table, and starts again if that has changed (`relay.find`).

**Test.** `sim.TestAWaitingClaimFindsASuccessor` fails without the fix.

**Cost.** Each lookup has one more goroutine and timer.
