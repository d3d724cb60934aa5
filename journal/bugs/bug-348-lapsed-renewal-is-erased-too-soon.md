# Bug 348: a source erased a renewal that a restored desk could still take

**Found by** the random histories of rows and posts. It was listed as *renewals*.

**How it showed.** After about five renewals that the desk had missed, a restored desk took the first, and the source was told to reconnect.

**Cause.** A source keeps five generations, and erased a lapsed renewal whenever it needed room.

**Fix.** It erases the oldest one, and only once no board can hold it. Until then it does not renew, unless one was cancelled before its last piece. A first version lacked that exception, and failed `messenger.TestARenewalThatEndsEarlyBlocksNoOther`.

**Tests.** `convo.TestARestoredDeskMayTakeTheFirstOfManyLapsedRenewals` and `TestASourceRenewsAgainOnceItsLapsedRenewalsHaveLeftTheBoards`.

**Cost.** After four failed renewals, the next waits for up to four days. Texts can be posted meanwhile, except a tip that needs the renewal first.
