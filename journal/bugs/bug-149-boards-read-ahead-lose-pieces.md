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

## Boards that waited for the disk

The tester of that fix found that a board's pieces were still dropped, silently, if over 4,000,000 boxes already waited for the desk's disk. Boards that are read again come as fast as the link allows,
so by calculation a full flood got there on a disk that needs over 0.7 ms for a sync. A normal board has about 1,500 boxes, so a store that stayed full for a day got there without a flood.

The reader must not wait for the search or the disk, or fetch again what they had no time for, because a gateway could then time work that depends on the desk's tips. The fix has three parts (`messenger/search.go`).

- The search is now a stage of its own, which never waits for the disk. It hands on only the pieces that it has found, each once, and no boards.
- The reader is paced by the boards' sizes alone. It assumes 1 s for the search of a board, and up to 8 s for one of 101,000 boxes or more, and waits when by that reckoning 4,000,000 boxes are unsearched.
  With 101,000 unfinished tips we measured 0.06 s for a board with none of their pieces, and 0.78 s for one with a piece of each. The search may use 12% of the time, which makes 0.5 s and 6.5 s.
- If a board or a piece is dropped all the same, the desk warns for a day. It also warns of a board that is too large to be searched.

**Tests.** In `messenger`: `TestATipIsWholeAlthoughTheDiskWasFarBehind` and `TestADeskSaysThatItCouldNotSearchABoard`, with room for two boxes, both failed before. `TestTheReaderDoesNotOutrunTheSearch` and
`TestTheReaderIsNotPacedInAShortBacklogNorBeforeAnUnreadBoard` check the pacing at its real sizes, against a model of the search. No real flood was run.

**Cost.** Beyond its first 4,000,000 boxes, a backlog is read at one board in 1 to 8 s. By calculation a normal day's backlog takes at least 4 minutes, and the 360 boards that a full flood leaves at least 48.
The pieces that wait for the disk can take about 400 MB, where the boards took 256 MB. The `boards` record has one more optional field.

**This bug is open in part.** Pieces are still dropped in these cases, each of which needs a flood:

- The search falls 4,000,000 boxes behind. That takes tens of thousands of unfinished tips at this desk, and either a slower processor than the pacing assumes, or boards that are not fully paced.
  Those are the ones that are read ahead of an unread board, the ones that are held and searched again, and large ones that follow many small ones. Waiting longer for them would let the flood evict other boards, with their knocks.
- More pieces for this desk wait for its disk than its log can hold, which is 6,161,000.
- One board has over 4,000,000 boxes, which only a corrupt position 1 can bring about.

Knocks are not affected. The desk warns, and the tip shows as incomplete, is never called delivered, and is sent again once the desk accepts it and the source is online.
`messenger.TestBugABoardThatComesWhileTheDeskIsFarBehindIsSearchedForPieces` shows the first case, as an expected failure.

**What was rejected, without being built.**

- Keeping the waiting boards on the disk does not help a disk that is slow or full. And if it were done only when the search is behind, gigabytes of writes that delay the lines' own would depend on the desk's tips.
- A search that always does the work of a full log could be waited for, on any processor. It would have to take the same time whether or not it finds a piece, and so cost every desk 6.5 s for each board, or five hours for a day's backlog.
