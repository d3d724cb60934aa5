# Bug 249: a scrub read the page cache, and missed damage on the disk

**Found by** an independent test with disk faults.

**How it showed.** One bit of a reply table changed on a worker's block device. It was still there after a restart of the worker and 130 rounds. After a power cut and the loss of the other holder's disk, the replies were gone.

**Cause.** `durable.Verify` used ordinary reads, so the first scrub put the file in the page cache, and every later one checked that copy.

**Fix.** `Verify` first evicts the file, with `POSIX_FADV_DONTNEED`. Gateways scrub with the same function. Other systems than Linux still read the cache.

**Tests.** `durable.TestVerifyFindsDamageBehindThePageCache` and `TestARealFileCanBeEvicted`. CI does not damage a real block device.

**Cost.** A machine whose files fit in memory now does all the reading of [bug 194](bug-194-a-restart-skips-a-scrub.md) on its disk.
