# Waiting answers in the messenger

The code was added in e8d75175.

## The problem

[The design](waiting-answers.md) hides reads and posts on the network. But a messenger's writes share a disk with its lines, whose uploads a gateway can time, so the writes must not show an answer or a post either.
A row can hold 6 KB that expand to 480 KB of JSON, and a desk with 2,000 sources can get 2,000 posts in a round.

## Posts at the desk

| option | writes in a round, with 2,000 sources (computed) | why |
|---|---|---|
| The design: a second padded log, and two writes a round that move whole posts to contacts | about 5 × 48 KB more for the log, 6 padded writes with the archive's, and 17 for erasing keys | 2,000 posts would take 1,000 rounds, or eight hours, to show |
| **Show posts from the log of knocks, as tips are, and save each source in turn** | 34 of 20 KiB | chosen |

A box adds at most one entry to the log, whatever it holds, so the padding that hides knocks hides posts for nothing. A whole post changes only the contact's snapshot. The write that erases the contact's keys every 120 rounds saves it, and after a crash
the log gives the post again. That needs `HandlePost` to be idempotent, and an offer's key to outlive every post that is still in the log. It removed the queue of whole posts, the list of post numbers, and a *searched* round for each contact.
Additions and repeated knocks go the same way.

Those writes are 680 KiB a round in each mirror. Before, 2,000 parked contacts took 100 unpadded writes a round, of 4 or 8 KiB.

## Reads at the source

A read makes three writes: the contact's record with the new texts, a part of the archive or a dummy, and the record again. With fewer, the line's next write or the next clean-up shows the answer.
Writing the archive first would save one, but a crash after it would show the texts twice.

Storing the padding would have doubled a source's store after about 20 answers. `Store.PutPadded` writes free pages in its place, and gives them back. Texts stay packed on the disk, which bounds a row at about 10 KB.
The padded record grew from 11,900 to 19,900 bytes, for the generations, the offer and a post under way. Every line pays that in every round.

## What else differs from the design

| the design | the fault | now |
|---|---|---|
| An addition says what it is inside its text | The desk shows a second request for 25 rounds, which a journalist can accept | Its knock names the conversation. One that matches nothing is dropped |
| Only conversations with a listed desk take turns | The first read comes before a new edition. A source whose desk was listed during its absence would wait up to four hours | If it knows of no listed desk, all take turns |
| A parked conversation posts | It has no line for the boxes | It borrows a free one, and keeps it until another contact needs it |
| A desk saves the issue that it has built | A restored desk has an old one, and seals answers under keys that its sources have erased | A restore takes the issue from the clock |
| The newest contacts lose their rows | Accepting an old request would displace one | The order is that of accepting |

## Tests

`TestADeskHearsSourcesThatHoldNoLine` runs the servers, the desk and 20 sources as processes on three cores, with rounds of 2 s. In its first run each answer of 8,000 characters came 0.21 to 0.35 s after the source started.

`TestADeskHoldsTwoThousandSources` has a real desk and real blocks, but carries boxes and cells itself, to sources in memory. A tenth of the rounds abort, and the desk restarts after one in thirty. A third of the sources stay away for a month,
a quarter are restored, and then the desk is. All 17,284 texts arrive once, and exactly the 1,500 that a restore lost are marked.

Each rule was taken out in turn, to see a test fail. The numbers are pages written to both mirrors at the first moment that differed.

| without this | the test that failed | it saw |
|---|---|---|
| a dummy's writes after a read | `TestAReadCausesTheSameWritesWhateverItBrings` | 48, not 0 |
| their padding | the same | 24, not 22 |
| packed texts | the same | 738, not 48 |
| archiving within the read | the same | 14, not 10 |
| padding for a parked source's record | the same | 16, not 14 |
| showing posts without a write | `TestADeskWritesTheSameWhetherOrNotItsSourcesPost` | 104, not 90 |
| padding for the hourly write | the same | 20, not 14 |
| a dummy part of the archive | the same | 20, not 10 |
| archiving only in the hourly write | the same | 12, not 0 |
| reads by idle messengers | `TestReadingAnAnswerLooksLikeIdling` | other packets |
| no extra read when more answers wait | the same | other packets |
| uploads by an empty desk | `TestADeskThatAnswersLooksLikeAnEmptyOne` | other packets |

The ninth passed twice at first. With two sources, and then by chance with sixteen, the contact's turn came before the clean-up could show anything. The test now has two posts that each fill a part.

These tests run on a fake clock, where work takes no time. Opening a real cell delays the first of a read's writes by that work, which we have not measured. Which pages are written still differs, as it does between a dummy and a contact on a line.

## A desk at its limit

`BenchmarkBigDesk` has 5,000 accepted sources and 108,000 messages. These are means of three calls on three cores of a busy machine.

| | ms | how often |
|---|--:|---|
| build a block of 4,096 rows, none with a waiting text | 314 | hourly |
| search a board for every source's posts | 22 | each round |
| save a round's 42 sources, with syncs | 105 | each round |
| list the contacts | 25 | |
| search every message | 97 | |

We had expected the block to be the worst. Behind the gate it gets an eighth of the time, so about 3 s of the 100 s that it has. The worst was `inbox --new`, which waited for 10,000 syncs in a row. It now marks eight conversations at a time.
The whole commands ran alternately, on fresh copies of one store.

| seconds | before | after |
|---|---|---|
| `inbox --new`, with new messages everywhere | 4.7, 4.7, 5.5 | 2.8, 3.3, 3.1 |
| `inbox` | 2.2, 2.0, 1.7 | 1.7, 2.0, 2.0 |
| `search` | 1.1, 1.0, 1.2 | 1.1, 1.2, 1.2 |
| `export` of the longest conversation | 1.1, 1.0, 1.0 | 1.0, 1.0, 1.1 |
| `backup` | 2.5, 2.5, 2.9 | 2.3, 2.4, 2.6 |

About a second of each is opening the store.
