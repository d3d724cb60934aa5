# Bug 145: a contact's record outgrew its padding, so a write depended on talking

**Found by** the tester who tried to break the fix of [bug 123](bug-123-unmarked-loss-after-two-restores.md), on the real programs.

**How it showed.** After 28 short disappearing messages, the contact's record took six pages in place of five, for about four rounds of a key renewal. A silent contact's never did. No effect on the traffic was measured.

**Cause.** Finished messages leave the record once they take 3,000 bytes, but each counted as its text and 100 bytes. With a lifetime, and the ID that the fix of bug 123 added, one takes over 200.

**Fix.** They count with their encoded size, if that is more.

**Test.** `messenger.TestShortMessagesLeaveTheRecordBeforeTheyOutgrowTheirRoom`.

**Cost.** A history of short messages has up to three times as many parts.
