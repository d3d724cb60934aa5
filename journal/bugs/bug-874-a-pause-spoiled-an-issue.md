# Bug 874: a short pause of one position's table servers spoiled a whole issue

**Fixed.**

**Found by** an independent tester, a model, on real processes.

**How it showed.** Position 3's table servers were paused during a desk's upload, and woke as the issue began. Every read then failed for that issue, which is an hour.

**Cause.** A server proposed its old blocks before it had asked the others for theirs, so the positions had no block in common. Only a server that had just started waited.

**Fix.** A server that was paused, or that had lost its replicas, now waits as one that has just started does. It proposes as soon as it has caught up with every position.

**Test.** `table.TestServersThatWereAwayCatchUpBeforeTheyPropose` cuts servers off. A fake clock cannot pause one server, so the pause was shown only on real processes.

**Cost.** A returning server that cannot reach some position proposes two steps later, or 10 s if that is longer.

An independent tester, a model, then tried the pause again on real processes, and a run with random kills and pauses. The answers were read.
