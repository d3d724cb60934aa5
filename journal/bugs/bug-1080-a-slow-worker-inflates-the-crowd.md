# Bug 1080: One slow worker inflated the crowd

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** With 857 clients and one slow disk in position 1, `knock --check` showed a crowd of 1,023 to 1,151, and gave no warning that it was small.

**Cause.** A batch that one intake log is slow to confirm goes to the shard's next log too, and both keep it. The replicas added up the lengths of all logs. The same sum went to the overload controller and to `status`.

**Fix.** Only each shard's longest log counts (`countUploads`). A log holds no onion twice, so that is never too many.

**Tests.** `replica.TestTheCrowdCountsNoOnionTwice`.

**Cost.** In a round in which a log fails during the intake, its shard is split between logs, and the count is too low by the smaller parts. A source may then be warned needlessly. An exact count would need a call to every shard's worker in each round.

**Verdict.** An independent tester, a model, read `countUploads` and found no way for it to count too many. It did not repeat the run with a slow disk.
