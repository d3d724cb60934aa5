# Files on a line

## The problem

A source could send only text, in messages of 10,000 characters. A line carries 71 bytes a round, so a file takes hours, and four things stood in its way.

1. The contact's record held every queued body and every half-received one, and is written in every round. 256 KiB in base64, for 3,700 rounds, would have been 1.3 GB of writes to each mirror, and plainly unlike an idle line's.
2. The first release acknowledges a piece of an unknown type and throws it away. A file sent that way would have been *delivered* and lost.
3. Keys are renewed only in rounds with an empty window. A source's first document would have kept the first renewal from happening, and so travelled under X25519 alone.
4. After a restore, resent records go before all others. One file would have held up text for a day.

The options below were reasoned about. Only the chosen ones were built (1d230598).

## Knowing that the partner has the file

| option | cost |
|---|---|
| an offer, an answer and a receipt | Three more kinds of piece, each of which must survive a restore on either side, and a timeout for a partner that never answers. |
| announcing support once | A partner who goes back to an old program and an old backup makes *delivered* false. |
| a piece that the old program cannot acknowledge | Never false, but the stream stalls, text included, and nothing says why. |
| **the receiver hashes its verdict into its position** | No new piece, and no round. |

The sender already accepted two versions of a place in the stream, for cancelling. A verdict is one more version, and the old program's behaviour is simply one of them.
Refusing for lack of room, stopping by hand and "I have it already" all came free. Because the verdict is part of the stream's hash, a restore cannot separate it from the pieces.

We ran the new sender against the released `convo` package, with files of 1, 100 and 3,000 bytes. The first file failed in round 2, the text behind the files arrived by round 5, and the old side reported nothing.
`TestAPartnerThatSkipsFilesNeverMakesOneDelivered` keeps that rule.

## Storing what arrives

| option | what is wrong with it |
|---|---|
| in the contact's record | The writes grow with the file. |
| write a page whenever one is full | One extra write in 56 rounds, only during a transfer. |
| a page in the same write as the record | The store would need atomic writes of several records. |
| **a spare write of one page in every eighth round, on every line** | An idle line writes 3% more pages and makes 6% more syncs (computed). |

The bytes wait in the record until that write, so each is still saved together with its acknowledgement. Our first design gave each file its own pages. Several small files would then each have needed a write, so the pages form one log for each contact.

Deleting a page takes other writes than storing one, and a partner can cancel at any time. So each file has its own key, in the record, and forgetting that erases it at no cost. The next file reuses the pages, so a partner who cancels for ever cannot fill the store.
A finished file's entry could also have tipped the history into writing its archive. Such entries are moved by the spare write instead.

`TestATransferWritesExactlyWhatAnIdleLineDoes` compares every write and sync to the nanosecond, on a fake clock, and `TestATransferLooksLikeAnIdleLine` watches the link and the files from outside. With eight files queued under long names, during a renewal,
the record reached 9,099 of its 11,900 bytes.

## Speed

| file | bytes | rounds | time | compressing |
|---|--:|--:|--:|--:|
| 10,000 words of Newton's *Opticks* | 55,175 | 197 | 99 min | 100 ms |
| 256 KiB of the same | 262,144 | 965 | 8 h | 526 ms |
| 256 KiB that do not compress | 262,144 | 3,693 | 31 h | |

Brotli is flushed every 32 KiB, so that each step can start while the traffic gate is shut. We did not measure what that costs in size. A transfer uses every round that text and renewals leave free, so only a larger payload would be faster.

## What is left

- A file begins again after a restore, because a verdict has no room for an offset. Confirming a held text also restarts the stream, but there both sides agree on their position, so the file goes on.
- A long text that arrives still grows the record, and many queued short ones do.
- Files are refused once the store is half full. A contact can learn that, as it can learn of a full disk.
- Two snapshots of the folder show which pages changed, and so tell a transfer from an idle line, as they do a growing history.

## Wrong guesses

- We expected a cancelled file to vanish at the receiver in three rounds. It takes up to six, because go-back-N first sends the rest of its window.
- The first test of writes failed with equal counts. Each line draws its own times, so the lines must be given the same draw.
- `TestACancelledTextLeavesTheStore` looked only for base64, and could no longer see a stored body. It now looks for the plain text too.

`TestEveryFileArrivesWholeAndOnceOrItsSenderIsTold` passed 200 random histories of lost rounds, full disks, cancelling and restores. CI runs 12.
