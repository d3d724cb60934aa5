# Bug 338: DeaddropTableDown missed table servers that were cut off

**Found by** an independent test of the operators' tools, on real processes, at commit 6c501405.

**How it showed.** One position's table servers were cut off from the others'. No source could read for seven minutes, and no alert fired.

**Cause.** The metric `deaddrop_table_served` ignored isolation.

**Fix.** An isolated server exports 0.

**Tests.** `metrics.TestAnIsolatedTableServerDoesNotCountAsServing`.

**Cost.** The alert also fires if both other positions have lost their table servers, when nobody can read either. An isolated server stays ready, because the fault may be theirs.

**The same test found** a wrong sentence about DeaddropStalled, which was said to fire "whichever position is at fault". Positions 2 and 3 learn no outcome, so they cannot know that position 1 has failed to store the replies. Its own alert fires, and the runbook now says so.

**The tester of this fix found** the opposite fault. A position's first table servers, started ahead of their edition and before the other positions', paged after five minutes. A server now reports nothing about the table until an edition with one is in force (`table.TestAServerThatIsAheadOfTheFirstTableRaisesNoAlert`).
Waiting for that edition's first whole issue was wrong, as `doctor.TestOperatorsAddAndWatchTableServers` showed, because servers also serve the issue in which it begins.
