# Bug 1186: `status` does not name a worker that stalls for under half a second at a time

**Open.** There is no expected failure.

**Found by** an independent tester, a model.

**How it shows.** One of three workers ran for 50 ms in every 500. Rounds of 4 s took 1.0 s in place of 0.4, and `status` named the worker in none of eight.

**Cause.** A worker is named if a backup was asked for its shard, if its probe was slow, or if it took half a second more than twice the median to peel. This one woke too late for its probe, so it had no result, and it notes the arrival of its input as late as the end of its peel.

**What was considered.** Naming a worker that has no result, or whose moments lag the median by 0.3 s, would also name healthy workers on any busy host, and make the position *degraded*. The worker is missing from the table of probe times, which is the only sign today.
