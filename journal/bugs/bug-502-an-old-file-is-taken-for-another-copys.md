# Bug 502: An older file of a store can be taken for another copy's

**Open.** The store refuses to open and changes nothing, and the advice in its error works.

**Found by** `.ci/explore`, in `messenger.TestEveryMessageArrivesOrItsSenderIsTold` with `-first-history 381237355597 -quick-histories 1`.

**How it shows.** An opening writes, and is killed or copied before it has closed. Later, a file from before that opening is put back. The store says that its files come from two copies that were both used, although one is only older.

**Cause.** An opening records its ancestry when the messenger starts to run, or else when it closes (`store/ancestry.go`). One that does neither can overwrite the last pages of the opening before it. The next ancestry then has too low a version for that opening, and the old file seems to be ahead of it.

**What was tried.** Writing the ancestry before an opening's first write cures this seed and the test below. But another of the first 100 histories was then refused in the same way, which is not understood. Three tests that count or intercept writes failed too, so the change was not kept.

**Tests.** `store.TestBugAnOldMirrorIsNoForkAfterTwoCrashes` is expected to fail.
