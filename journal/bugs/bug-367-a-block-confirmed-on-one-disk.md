# Bug 367: a desk relied on one table server

**Open in part.**

**Found by** an independent test of the operators' tools, on real processes, at commit 5bb048d4.

**How it showed.** A table server was revoked, and went on running. A desk uploaded its block there, and called its answers *published*. No other server would copy the block, so sources could not read them. A server that failed or was cut off had the same effect, which was listed as [late answers](../promises-not-kept.md#late-answers).

**Cause.** One confirmation was enough. The check of [bug 315](bug-315-what-clients-still-believe.md) asks for the present issue's permit, which a server keeps until that issue ends.

**Fix.** A desk uploads to two positions.

**Tests.** `table.TestADeskDoesNotRelyOnOneServer`.

**Cost.** A listed desk uploads twice as much: 2.8 GB a month for 256 rows. Servers need no upgrade.

**What was rejected.** We first made a server have another zone copy the block before it confirmed it. That mended a failure after the confirmation, but a revoked server can skip the step.

**What remains.** If both other positions fail, or the time for uploads ends, one server with a permit is still enough. Otherwise a desk whose link carries only one copy in that time could never publish.
`table.TestBugAnAnswerIsReadyInTimeAlthoughItsServerFails` is an expected failure.

**An independent test of the fix** found that a slow position which is drawn first can use up the whole window, as it could before. With a window of 2 s, 9 of 21 uploads were missed, against 2 of 12. The answers were rightly shown as queued.
