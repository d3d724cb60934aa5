# One page store, and one mirror loop

**The problem.** Workers stored a board as one file for each page. Gateways stored it as one file of boxes and one index, with their own code for
accounting, expiry and eviction. A gateway's mirror had three loops, two rate limiters and a second poll of the ledger. It also stored whatever a
worker sent: a page that had changed on a worker's disk would have reached desks as the board.

## The store

| option | result |
|---|---|
| Gateways use the workers' layout, a file for each page | The least code, but it syncs 60 times as often. Writing 100 calm boards of 60 pages took 10.8, 12.3 and 16.1 s, and 24 MB. |
| Workers use the gateways' layout | Weighed on paper. A worker gets its pages one at a time, and an index beside each would add a sync before the commit. |
| **A file holds one or more pages, behind a header** | The same boards took 0.38, 0.39 and 0.44 s, and 14 MB. A worker writes one page to a file, and a gateway about 1 MiB. |

The runs alternated, on ext4 on a busy machine. Every file is now written atomically, so the gateways' index files, their appends and their cleaning
at start-up are gone. A temporary or damaged file counts against the room until its round is removed.
The price is memory: a gateway holds a whole page, twice while it writes, where it held 1 MiB. That is about 6 MB in a flood at full size.

At first, pages in the old format silently counted as missing, and nothing removed a gateway's old `boxes-` and `index-` files. Now a node refuses to start on
such a folder, and says which files to delete. The old pages had no header, so their contents cannot tell them from damaged files, which must not stop a node.
The new files therefore have a new name, `pages-`. A marker file would also work, but a node could not write it on a full disk.

## The mirror

Recent boards had a loop of their own so that a backlog would not delay them. Now the one loop saves a file and then chooses again, so a new board
waits for one step. Strictly newest first would let a few boards whose workers are silent use up all the time, so the loop takes the newest of those
that have failed least often. It reads recent outcomes from the gateway's rounds, which ask the ledger anyway. It makes half as many calls at most, 512 a second.

`e2e.TestHostileReadersCannotStarveADesk` ran once with each version, on three cores of a busy machine. The table gives the time from the deadline until
the slowest desk had its board. One run cannot show whether the first rows are really slower; the loop's polling can explain 0.1 s.

| hostile readers | before | after |
|---|---|---|
| none | 1.9 s | 2.4 s |
| asking for an empty leaf | 2.9 s | 3.2 s |
| reading slowly | 1.9 s | 2.0 s |
| never reading | 12.8 s | 10.5 s |
| reconnecting | 12.5 s | 9.6 s |
| taking all bandwidth | 7.9 s | 6.9 s |
| most growth of a gateway | 69 MB | 69 MB |

## Digests

The replicas already compared each page's digest before a commit, and then threw it away. The outcome record now keeps it: 2.6 kB at 60 pages, or
7 MB for a day. A gateway that gets a wrong page asks the other worker, and a repairing worker refuses it. One digest for the whole board would be
smaller, but would not say which page is wrong, and a worker could not check it. Digests of 16 bytes would let position 3 search for two versions of a page.

## Lines

| | before | after |
|---|---|---|
| `boardstore` | 511 | 457 |
| `gateway/mirror.go` | 477 | 382 |
| product code in all files that changed | 2,384 | 2,304 |
| tests in those files | 2,057 | 2,272 |
| documents in those files, without this journal | 498 | 501 |

We had guessed that 450 lines would go, and 80 did. The guess assumed the first option above. The rules for eviction and for what a reader is told
did not get shorter, and the digests are new.

## Planting the bugs again

We planted 27 bugs, one at a time, and ran only the likely test. 26 are caught. The first nine below come from [board](board.md), [hostile-readers](hostile-readers.md), [admission](admission.md)
and [replanted-bugs](replanted-bugs.md), in the form that they would take in the new code. Tests marked * are new.

| bug | caught by |
|---|---|
| A reader causes calls to workers | `sim.TestHostileReadersCannotStarveADesk` |
| A reader can resume only at the start of a leaf | `boardstore.TestLeavesMakeUpThePagesAfterARestart` |
| A worker that has just started says that a page is missing | `boardstore.TestOnlyTheDiskSaysThatAPageIsMissing`* |
| A gateway says *expired* by its own clock (two checks had to be removed) | `gateway.TestAGatewaysOwnClockExpiresNoBoard`* |
| A removed worker does not count as lacking a page | `sim.TestBoardsOutliveTheirEdition` |
| A stalled round's board is *expired*, and not aborted | `sim.TestABoardLastsADay` |
| A wiped worker does not fetch its pages | `sim.TestAWipedWorkerGetsBackABoardThatOnlyTheLedgerKnewOf` |
| A failed write is ignored | `sim.TestSchedules`, seed 35 |
| A gateway that is not a home says *expired* after an eviction | `sim.TestGatewaysShareBoardsThatOutgrowOne` |
| A gateway never evicts | the same |
| A gateway never removes old boards | `sim.TestABoardLastsADay` |
| A board from before the ledger was replaced is *expired* everywhere | `sim.TestABoardOutlastsTheLedger` |
| Any failed download means *expired*; stored boards are not found after a restart | `sim.TestAGatewayCatchesUpOnBoards` |
| A gateway checks no digest; a worker checks none; one missing copy means *expired* | `sim.TestADamagedPageIsNotCopied`* |
| A worker never evicts | `sim.TestAWorkerEvictsItsOldestPages`* |
| Part of a board passes for the whole; a temporary file counts; a file's length is not checked; a vanished file is still offered; a gateway's own boards are not preferred | the tests of `boardstore` |
| The mirror downloads during a round; it takes the oldest first | `gateway.TestABacklogOfBoardsGivesWayToANewRound`* |
| Failing boards hold up older ones | `gateway.TestBoardsThatCannotBeHadDoNotHoldUpOlderOnes`* |

- *One missing copy means expired* passed the three older tests that we ran, so the test of damaged pages got a case for it.
- **Not caught:** the mirror does not compare a round's number of pages with its edition. Each file now records that number, and `reader.go` makes the same comparison before it answers.
- The new test of the backlog failed once for another reason than its planted bug. At a start, the loop took whichever round's outcome arrived first. It now pauses first.

With no bug planted, all 690 seeds of the simulator's list passed, before that pause was added. The board tests of `e2e`, `TestNoGrowth` and
`TestLinksAndLogsAreAlikeWhoeverTalks` passed after it. A flood of knocks at full size was not run.
