# Bug 255: a gateway overwrote a board's summary that it could not read

**Found by** an independent test with disk faults.

**How it showed.** A gateway restarted while one summary gave a read error, and replaced that file. The design promises that such a file is never overwritten. No board was lost.

**Cause.** A summary that could not be read counted as missing, and the new copy had the same name.

**Fix.** The new copy gets the next number. Earlier releases load and remove such files too.

**Test.** `mirror.TestASummaryIsStoredBesideOneThatCannotBeRead`.

**Cost.** None.
