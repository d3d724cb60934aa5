# Bug 66: corrupt neighbours took a worker past its memory, and a hostile board could exhaust a desk's

**How it showed.** For five rounds, two corrupt positions sent the largest shards, asked one worker for every piece, and left the replies unread. That worker grew by about 200 MiB a round, to between 1,920 and 2,300 MiB, on a machine that is documented to need 2 GB.
Separately, reading a board of 506 MiB took a reader 1.8 GB, and any gateway could send one of 2,469 MiB.

**Cause.** A server kept an unread answer for two minutes, which is four rounds. A reader took the size of a board from the gateway, and grew its buffer leaf by leaf. The desk then copied the board twice.

**Fix.** A worker gives a caller from another position only until the round's cutoff to take an answer. In the same attack, the worker now levels off, and peaked at 1,511 MiB.
A reader allocates once, the size that position 1 has [signed](bug-12-stolen-gateway-hides-boards.md). The desk removes duplicates a batch at a time, and no longer copies a board that is too large to be searched for tips.

A review ran the largest board, of 20,000,000 boxes and 1,850 MiB. The table that finds duplicates raised the heap to 3,663 MiB. It now holds indexes in place of digests, and the heap reaches 1,995 MiB.

**Tests.** `onion.TestFindingDuplicatesTakesLittleMemory`; `worker.TestAnUnreadAnswerEndsAtTheCutoff`; `adversary.TestCorruptNeighboursCannotExhaustAPilotsWorker`; `session.TestAGatewayCannotMakeAReaderHoldMoreThanTheBoard`.

**Cost.** None that we know of: an answer after the cutoff is of no use.

**What remains.** A corrupt position 1 can still sign a board of about 2 GB at a capacity of 2,500,000. A desk then needs that much, and up to twice as much if it reads the next board before the last is collected.
`session.TestBugTheLargestBoardFitsInAGibibyte` shows this, and is expected to fail. A reader cannot refuse such a board, because an honest intake admits as much in a flood. A fix must open a board in parts, without letting a gateway time that work. We have not tried that.
