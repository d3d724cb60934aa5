# Bug 119: a restarted line waited for two workers that did not have its reply

**Found by** the tester who tried to break the fix of [bug 82](bug-82-replies-lost-while-both-workers-are-down.md), which caused it.

**How it showed.** A line restarted over 26 periods after its upload, while two workers were down. Its reply was on other workers. Yet it reported nothing, and later stopped uploading, until the two came back.

**Cause.** Such a line first claims the ID of all zeros, to learn whether the replies are kept. The gateway looked that ID up in its shard, which could be the one that was down.

**Fix.** The gateway answers that claim itself, for a round that is kept beyond its usual time.

**Test.** `sim.TestTheZeroClaimNeedsNoWorker`.

**Cost.** None.
