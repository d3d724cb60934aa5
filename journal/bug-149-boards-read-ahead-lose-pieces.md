# Bug 149: in a flood, a desk lost pieces of tips from boards that it had read ahead

**Found by** a tester, by reading the code. [Bug 10](bug-10-board-called-expired.md) had recorded it as a cost.

**How it showed.** Only in tests, with room for two boxes in place of 4,000,000. A desk showed a tip's request but never got its text, although the gateways still kept every board that had a piece.

**Cause.** A desk can recognise a piece only once it has the tip's knock. It reads later boards first when it searches for the oldest board that is kept, and when a board fails. It holds those boards until it has read the earlier ones, but it dropped the ones for which it had no room.

**Fix.** The reader now decides which boards are held, and remembers the rounds of the others (`messenger/reread.go`). Once an earlier board with any box has come, it fetches those again. They are searched for pieces, and are not opened a second time.
Until then they count as unread, so their keys are kept and a restart reads them too. They wait while unread boards keep coming, and up to 16 go after each failure of one. After a failure of its own the queue skips ahead, twice as far each time, so that it does not trail the evictions.
What is fetched depends only on the sizes of the boards and on the gateways' answers.

**Tests.** `messenger.TestATipIsWholeAlthoughLaterBoardsCouldNotBeHeld`; `messenger.TestABoardThatMustBeReadAgainCountsAsUnread`; `messenger.TestRereadsGetAheadOfTheEvictions`.

**Cost.** Nothing, unless over 4,000,000 boxes are read ahead. Then the boards beyond that are downloaded again after each run of earlier boards, so gateways that release withheld boards one by one can cause many downloads.
A board that is evicted before its second reading is lost, and the desk warns that it has missed boards.

**This bug is open in part.** The tester of this fix found, by reading and with a unit test, that a board's pieces are still dropped if over 4,000,000 boxes already wait for the desk's disk. Boards that are read again come as fast as the link allows,
so by calculation a full flood gets there on a disk that needs over 0.7 ms for a sync. Knocks are not affected. The tip shows as incomplete, is never called delivered, and is sent again once the desk accepts it and the source is online.
`messenger.TestBugABoardThatComesWhileTheDeskIsFarBehindIsSearchedForPieces` shows it, as an expected failure.

The reader must not wait for the disk, or fetch again what the disk had no time for, because a gateway could then time work that depends on the desk's tips.
**Not tried:** pacing those fetches by the boards' sizes alone, or keeping the waiting boards on the disk. The first narrows the gap, and cannot close it for a disk of unknown speed.
