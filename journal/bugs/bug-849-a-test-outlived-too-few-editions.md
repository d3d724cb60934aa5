# Bug 849: A test of forgotten editions no longer forgot any

**Fixed,** in the test.

**Found by** `.ci/explore`, in `sim.TestAReplyOutlastsTheEditionsThatListedItsWorkers`.

**How it showed.** The test stopped at its own check that the round's edition was gone.

**Cause.** It waited 25 hours before its last edition, and since [bug 870](bug-870-a-weekend-loses-tips.md) a draft keeps a week of them.

**Fix.** It waits for a week and an hour. Its checks are unchanged, and the reply must now outlast the longer stall.

**Cost.** None.
