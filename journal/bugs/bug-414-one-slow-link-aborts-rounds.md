# Bug 414: One worker with a slow link can abort every round

**Open.**

**Found by** An independent check of a record against the promises, at commit 56c41323.

**How it showed.** With one worker's link at 3 Mbit/s and a period of 10 s, round after round aborted, in three runs. With that worker killed instead, every round committed. At periods of 15 and 30 s nothing aborted, but rounds took 6 to 10 s instead of about one. That breaks P14.

**Cause.** The worker still answers, so it is never ejected, and each stage of the round waits for it in turn.

**Fix.** None was attempted. Stopping the worker ends the outage.

**Tests.** `sim.TestBugOneNarrowLinkHardlySlowsARound`.

**Cost.** None.
