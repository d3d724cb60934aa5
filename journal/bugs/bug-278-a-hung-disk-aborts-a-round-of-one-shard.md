# Bug 278: one worker's hung disk aborted a round that had a single shard

**Found by** an independent test with disk faults.

**How it showed.** Position 1 had one shard. Its worker's disk began to hang between the test write and the creation of the round's intake logs, and the round aborted. With three shards it committed.

**Cause.** All of a worker's steps waited for its logs to be opened, and opening one waited for the disk. The worker still sent heartbeats, and no other shard showed that it was late.

**Fix.** `intake.Create` writes the empty file in the background, as the first of the log's writes. So a hang there is like one in any append: the log accepts nothing, and the worker mixes the other logs' onions.

**Test.** `sim.TestAWorkerWhoseWritesHangCostsNoRoundWithFewShards`.

**An attempt that failed.** Making a group of hedged requests late after its first answer did not save the round.

**Cost.** None.
