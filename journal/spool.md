# A desk spools every board

The code was added in 0a59810e and 6014d4f2.

**The problem.** A desk lost tips in two ways while their sources saw *posted*. It marked boards as read that it had not searched for pieces ([bug 149](bugs/bug-149-boards-read-ahead-lose-pieces.md)), and it dropped every request after 101,000.
Both had one cause. The reader may not wait for work that depends on secrets, since a gateway can time it, and between the two there was only memory. Four mechanisms had grown around that: a buffer that dropped boards, a throttle that guessed how long a search takes,
boards that were held in memory, and a queue for reading them again. A fifth, a binary search, looked for the oldest board that a flood had not evicted. Servers no longer evict.

## Options

Only the last was built.

| option | why not |
|---|---|
| Let the reader wait for the search | Its pace would show how many tips a desk is waiting for. |
| Spool only the requests that overflow | Those writes would depend on who knocks. The pieces of those tips would still have to be found in time, at one hash for each tip and board, without limit. |
| Spool boards only when the desk is behind | Whether it is behind depends on its tips. It would also be a second path, used only under attack. |
| Spool boards unopened | The daily keys would have to be kept for as long as a request waits. |
| **Open every board, and spool it at a size that depends only on its number of boxes** | Chosen. |

One rule now covers a slow search, a failing disk, a withheld board and a full log: a file goes only when its knocks and all earlier ones are stored, and it has been searched for their pieces. All five mechanisms are deleted, and so is the limit of 4,000,000 boxes for a board that is searched.

**Costs.** A box takes 113 bytes in the spool, against 96 on the wire, because each has room for a note. Ordinary boards add 490 MB of writes a day. A store's folder now shows that it is a desk's while a file is there.
Once the spool has 8 GiB the reader does wait, and gateways see that.

## Details that mattered

- **The place among a board's knocks is saved.** A board can have more paid knocks than the log takes, and the store remembers only 6,000 declined requests. Filing it from the start after a restart would bring the others back for ever.
  The place counts files in the order in which they were written, and not rounds, since a withheld board comes late.
- **Boards behind a full log are still searched.** Otherwise a tip that is already shown would stay incomplete, and be declined with the junk.
- **Weekly keys wait for the spool, and daily keys do not.** Erasing both after a day, as before, would have turned every spooled tip into a damaged one. `TestPaidRequestsBeyondTheLogWaitInTheSpool` waits 20 days.
- **Unpaid knocks never fill the log for paid ones.** If they were spooled too, a free flood could stop the desk, and the [price](price.md) would buy nothing. The 9,000 further places are what fits under three quarters of the store's 1 GiB.
- **A mistake that a test found.** The first version discarded one damaged file, and restarted the pipeline a period later. With 20 damaged files it had not recovered after four rounds, and a full spool would have taken weeks. It now discards all at once.

## Boards that fail slowly

Deleting the binary search was a mistake. If one gateway has lost a board and another is silent, it takes over a period to fail. A desk that read strictly in order then showed newer tips hours late, as [a trial](messenger-trial.md) found. Only the last option was built.

| option | why not |
|---|---|
| Read the newest first | A desk that was off for nearly a day would lose the oldest boards, with no fault at all. |
| Take the oldest and the newest in turn | One board for each slow failure is fewer than one a round, so the desk never catches up. |
| Fetch several boards at once | It takes more connections and memory, and divides the delay only by their number. |
| **After a failure, search for as long as that failure took** | Chosen. Without failures nothing changes. With them, the walk from the oldest board keeps about half of the time. |

The search reads outwards from boards that came, newest first, and otherwise halves the longest untried run. It uses only the gateways' answers, so its order shows nothing of the tips.
`TestADeskSearchesPastBoardsThatFailSlowly` loses 619 of 720 boards. It allows 8 rounds for a knock after them, 60 for one between them, and 16 for a new one whose board fails at first. Reading in order missed all three.
The first search missed the last, because it retried the ends of every lost run in turn. It now retries only the newest, and leaves the rest to the walk.

## A knock after a decline

A desk ignored a declined source for eight days, although the guide told that source to knock again. It now ignores only the knocks of rounds up to the decline, which it may read again after a crash.
For that it records a time that has certainly passed, to the second, where it used to round the clock up to the hour. So a seized desk shows more exactly when a request was declined.

Taking the source off the list of removed contacts would be a write that only a knock causes. So the new request gets the next of a series of IDs.
We rejected a fresh note for each repeated knock, because a desk that accepted the first request would then wait at a rendezvous that the source had left.

## A knock that is repeated by accident

The page and the commands refuse a tip that has been written to that desk already, and a knock while one with the same name is unanswered. We first put that check into `Knock` itself.
`TestABigDeskOnARealCluster` then failed, because it knocks 500 times from one store on purpose, as any program might. So the check is in `KnockOnce`, and the older calls are unchanged.

## A desk that is off for over a day

This is [an open bug](promises-not-kept.md#a-desk-that-is-off-for-over-a-day). While the desk is off, only the servers and the source have the tip. The servers cannot keep it until the desk has read it, because they must not know which boxes are real, or whom they are for. So they keep all for a fixed time, and some absence is always longer.
The source could post again by itself, but cannot tell an absent desk from a slow journalist, and each posting spends up to 81 of its 1,194 knocks. Keeping boards for a week would move the limit, at seven times the disk, and a withheld board would keep a daily key alive for a week.

So both sides are told the truth. The desk names the time that it missed. The source is shown until when its tip is kept, and to knock again after that, which costs one knock and brings the text once the desk accepts.

## Bug 41

Reading in order does not end the first row of [bug 41](bugs/bug-41-desk-keeps-dated-keys.md). The boards after a withheld one are opened and need no key, but the withheld one needs the key of its whole day, and that opens recorded copies of the others. Its expected failure still fails.

## Runs on real processes

- The released program posted one tip, and half of another, while its desk was off. After an upgrade of the desk and the second source, both were whole and were confirmed. So was a new source's tip to a released desk.
- `TestABigDeskOnARealCluster` passed, with machines and then the desk killed. Its first contact took 28 rounds, because one process pays for 500 knocks.
- No real flood was run, and no network was large enough to ask the full price.

For the largest section, of 349,525 boxes, the filer's steps took 20 ms to read, 29 to decrypt, 24 to 35 to decode and 13 to prepare the search. Each fits in the 60 ms that the gate allows, on this machine.

## Tests that changed

| test | what happened to it |
|---|---|
| `TestRereadsGetAheadOfTheEvictions`, `TestTheReaderDoesNotOutrunTheSearch`, `TestTheReaderIsNotPacedInAShortBacklogNorBeforeAnUnreadBoard`, `TestADeskSaysThatItCouldNotSearchABoard` | Their mechanisms are gone. `TestABoardThatComesWhileTheDeskIsFarBehindIsSearchedForPieces` and `TestADeskWithoutRoomStopsAndDropsNothing` test the promise. |
| `TestBoardsWhoseExpiryIsUnconfirmedDoNotHideTheRest`, `TestAFailedBoardIsRetriedBeforeItIsEvicted`, `TestTheBoardsThatAreLeftAfterALongOutageAreRead` | Their gateways evicted boards within an hour. `TestBoardsThatFailSlowlyHideNoOther` and `TestTheBoardsOfALongOutageAreRead` demand the same, that no kept board is lost, of boards that are kept for a day. |
| `TestAKnockOutlastsAFlood` | It failed, because it took the last request in the queue for the source's. It now demands that the source has gone ahead. Its first new form failed once, because the 150 requests that it declined at random could include the source. |
| `TestADeskAcceptsDeclinesAndAnswers` | It demanded that a knock after a decline be ignored. |

## The limits today

The desk opens each board into an encrypted **spool** file, whose size depends only on the number of boxes. Requests then move to its store, which shows 1,000 at a time, paid ones first, and up to 100 paid ones however many unpaid ones are shown. A declined source that knocks again is shown up to 16 times in eight days.

Beyond 101,000 requests, unpaid ones are dropped. Beyond 110,000, paid ones wait in the spool, which backups leave out. When that has 8 GiB, or the disk is full, the desk stops reading. The user is told, and nothing is displaced. A new passphrase gives the spool a new key. Even without the passphrase, the spool shows that the store is a desk's, and which boards it holds.
