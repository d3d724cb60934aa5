# Bug 160: after a late edition, a removed worker got no successor

**Found by** a tester of the core, on real processes.

**How it showed.** An edition that drained a worker reached the nodes after its first round, so that round stored replies on the worker. The worker then died, and was removed. Every other worker said that it was ready, but nobody had copied that round's tables and pages.
When one more machine came back with an empty disk, 139 results of real lines and 5 posted knocks were lost.

**Cause.** `record.Holders` took a worker for removed only if the round's edition had it serve. It took any other for a worker of an edition that had yet to arrive. But a late edition changes which edition a past round seems to have.

**Fix.** An unlisted worker counts as removed if any known edition has a place with its index. A node that is out of date may so name a successor for a new worker in a vacant place, which only makes one more copy.

**Test.** `record.TestAWorkerThatALateEditionDrainedGetsASuccessor` fails without the fix.

**Cost.** None.
