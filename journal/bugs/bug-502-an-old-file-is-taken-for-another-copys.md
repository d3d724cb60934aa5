# Bug 502: An older file of a store could be taken for another copy's

**Fixed.** The store refused to open and changed nothing, and the advice in its error worked.

**Found by** `.ci/explore`, in `messenger.TestEveryMessageArrivesOrItsSenderIsTold` with `-first-history 381237355597 -quick-histories 1`.

**How it showed.** An opening wrote, and was killed or copied before it had closed. Later, a file from before that opening was put back. The store said that its files came from two copies that were both used, although one was only older.

**Cause.** An opening recorded its ancestry when the messenger started to run, or else when it closed (`store/ancestry.go`). One that did neither could overwrite the last pages of the opening before it. The next ancestry then had too low a version for that opening, and the old file seemed to be ahead of it.

**Fix.** The ancestry now comes before an opening's first write. A first attempt did only that, and another of the first 100 histories was still refused. There the disk was failing when the ancestry was due, and it was never tried again. So it now stays due until it has been written.
A repair that undoes half of a write also removes an opening's last trace, so it writes the ancestry too.

**What was rejected.** Giving the benefit of the doubt to versions that no page accounts for needs no write. But a true copy's file could then be overwritten, which is worse than a refusal.

**Tests.** `store.TestAnOldMirrorIsNoForkAfterTwoCrashes` and `TestAnOldMirrorIsNoForkAfterAFailedWrite`. Two tests and one fixture that aim a fault at one write now write the ancestry first, so that the fault meets the same write as before.

**Cost.** None for a command, whose one extra write has only moved. A messenger still writes the ancestry as it starts to run, even if it has already, because the tests of privacy compare its writes from then on.

**The last case.** The refusal could still happen if the ancestry's write failed, the very next write succeeded, and the opening then ended. A write now fails if the ancestry before it does. `TestAnOldMirrorIsNoForkAfterAFailedWrite` has that case, which we saw fail. The fixture `failSyncs` now writes the ancestry first, so that its fault meets the same write as before.

**Checked.** An independent tester, a model, read the last case's change, and found nothing wrong. It ran no failing disk. With `failSyncs` changed, the fault meets the same write as before, so those tests are no weaker.
