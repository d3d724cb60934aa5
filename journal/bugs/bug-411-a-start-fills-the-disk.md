# Bug 411: A replica's start could fill its disk

**Found by** an independent test of the operators' tools, at commit 56c41323.

**How it showed.** A replica with 16 MB free exited at its start with "no space left on device", and left no free byte. The second release then did not start there either. The fix of bug 385 caused it, so no release has it.

**Cause.** The ledger's database is a sparse file of 16.8 MB, of which about 100 KiB are allocated. `durable.Resave` wrote its hole too, while a start asks for only 8 MiB.

**Fix.** On Linux, `Resave` leaves out a file's end if that both reads as zeros and is a hole for the file system. Either test alone could skip a page that a failed sync had left only in the cache.

**Tests.** `durable.TestResaveLeavesASparseFileSparse`.

**Cost.** None. On a copy-on-write file system, a start should still need room for a copy of the largest file's data. We did not try one.
