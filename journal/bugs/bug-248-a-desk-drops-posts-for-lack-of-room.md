# Bug 248: a desk dropped posts and additions for lack of room

**Found by** a reading of the desk's code.

**How it showed.** A post was erased unseen while 1 MiB from its source was unread, and so was a request's 17th addition. The source learnt of that only from a later row, and had to spend its knocks again.

**Cause.** The contact refused them, and the desk recorded them as shown all the same.

**Fix.** They stay in the desk's log, up to 32 for each source, until the contact has room. That source's row and keys do not move past them, so it still sees them as posted. The desk's writes are unchanged.

**Tests.** `messenger.TestPostsWaitWhileTooMuchIsUnread` and `TestAdditionsBeyondARequestsRoomWaitUntilItIsAccepted` fail without the fix.

**Cost.** The keys to one source's posts are kept for as long as those wait. A renewal that waits for over a day lapses, so that no source can delay the erasure of offers that all share.
