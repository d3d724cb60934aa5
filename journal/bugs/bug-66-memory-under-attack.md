# Bug 66: corrupt neighbours took a worker past its memory, and a hostile board could exhaust a desk's

**Found by** the independent review of the page and hostile peers at commit 4cd39cd.

**How it showed.** For five rounds, two corrupt positions sent the largest shards, asked one worker for every piece, and left the replies unread. That worker grew by about 200 MiB a round, to between 1,920 and 2,300 MiB, on a machine that is documented to need 2 GB.
Separately, reading a board of 506 MiB took a reader 1.8 GB, and any gateway could send one of 2,469 MiB.

**Cause.** A server kept an unread answer for two minutes, which is four rounds. A reader took the size of a board from the gateway, and grew its buffer leaf by leaf. The desk then copied the board twice.

**Fix.** A worker gives a caller from another position only until the round's cutoff to take an answer. In the same attack, the worker now levels off, and peaked at 1,511 MiB.
A reader takes the size from what position 1 has [signed](bug-12-stolen-gateway-hides-boards.md). The desk removes duplicates a batch at a time, and no longer copies a board that is too large to be searched for tips.

That was not enough against a corrupt position 1. The largest board has 20,000,000 boxes, and holding it whole took the heap to 1,995 MiB, even after we had shrunk the table that finds duplicates.
A desk now reads a board in sections of at most 32 MiB (`session/sections.go`). Reading that board, as six pages or as one, peaked at 520 MiB of resident memory. That run did not open the boxes.
- Opening it page by page would not do, because position 1 can sign one page that is the whole board. A page larger than a section is fetched twice. The first pass checks the signed digest and notes each section's, against which the second pass is checked. So no box is opened before it has been checked.
- No connection is open while a section is opened, and the reader waits for that in the same coarse steps as between boards.
- A table of keyed hashes, at 10 bytes a box, removes duplicates across sections. After a failed download, the desk does not open the same sections again. Either would let a gateway time one box many times.

A desk also keeps the boards that come after one that it could not read, up to 4,000,000 different boxes. A board full of copies counted as one box, but kept all its memory, so a corrupt position 1 that withheld one board could add 256 MB with each later one.
That memory is now given up (`convo.TestATipBoardKeepsNoRoomForItsDuplicates`).

We did not put the board in a temporary file, which would need 2 GB of disk, and would compete with the lines' writes.

**Tests.** `session.TestTheLargestBoardFitsInAGibibyte`; `session.TestTheSectionsOfABoardAreTheBoard`; `session.TestNoSectionHasABoxThatAGatewayChanged`; `session.TestNoBoxIsInTwoSections`; `messenger.TestATipOnVeryLargeBoardsIsRead`; `messenger.TestARetriedBoardHasNoSectionOpenedTwice`;
`onion.TestFindingDuplicatesTakesLittleMemory`; `worker.TestAnUnreadAnswerEndsAtTheCutoff`; `adversary.TestCorruptNeighboursCannotExhaustAPilotsWorker`; `session.TestAGatewayCannotMakeAReaderHoldMoreThanTheBoard`.

**Cost.** A desk makes a new connection for each section, and downloads a page of over 32 MiB twice. An answer after the cutoff was of no use anyway.

**Limits.** `client.Boards.Read` still returns a whole board; a program that must keep running uses `ReadInSections`. Boards of up to 4,000,000 boxes are kept to be searched for tips, in at most four buffers of 256 MB.
A corrupt position 1 that signs another board for each attempt can have one box opened once for each section, which is about 120 times at most.
