# Bug 124: two stores that went back to the same moment told nobody

**Found by** the randomised test of [bug 123](bug-123-unmarked-loss-after-two-restores.md), in 10 of 200 histories.

**How it showed.** Both partners made a backup, exchanged messages, and restored the backups. The messages were gone from both stores, and once the partners had heard each other neither had a notice.

**Cause.** A restore was noticed only if the two histories differed. `deaddrop restore` added a notice of its own, but removed it when the partner was first heard.

**Fix.** That notice now gives way to the usual one about a restored store, which stays until it is dismissed. The restored store also tells its partner, with a new type of piece. One `deaddrop restore` on either side is enough.

**Test.** `messenger.TestTwoStoresThatAreRestoredTogetherTellBothUsers`.

**Cost.** One piece. After `deaddrop restore`, both sides of every conversation get a notice even if nothing was lost, as the guide for sources already said. Two contacts who compare their notices can guess that they talk to the same store, as they already could from its hours online.

**Left, because no fix is possible.** If both folders or disks are put back without `deaddrop restore`, to states that agree, every byte that either messenger can read is the same as if both had been switched off meanwhile.
The servers cannot help, because they must not know that the conversation exists. So nobody is told.
A file's inode or time of change would give away some copies, but not the snapshot of a disk, and would raise false alarms whenever a folder is moved between disks or its permissions change.
A listed desk is the exception, and [can tell](bug-1140-a-listed-desk-that-is-put-back.md).
The expected failure is `messenger.TestBugTwoFoldersThatGoBackTogetherAreNoticed`.

## Cancelled messages

A folder that was put back by hand also gave a wrong answer in two ways. In both, a message that had been read was called certainly cancelled.

- It was queued in the copy, the abandoned copies exchanged it, and it was cancelled after both folders had gone back.
- A corrupt position delivered it while reporting an absence, an abort or a refusal, and its reader then put back a folder.

**Fix.** The sender cannot detect either case, but it can know when one is possible. It now counts the rounds that it took no part in while a message was queued, and says *may have arrived* if another copy could have sent the rest in those.
It also no longer takes any outcome as proof that a piece reached nobody (`convo/exposure.go`).

**Tests.** In `messenger`, `TestAMessageThatAnAbandonedCopyDeliveredIsNotCertainlyCancelled` and `TestNoPositionCanMakeACancellationCertain` failed before. `TestRestoresOnBothSidesHideNoLoss` now checks cancelled messages
when both folders go back by hand, too. Two tests expected certainty after a reported absence, and now expect it for a message that never left: `TestCancellingSaysWhetherItIsCertain` and
`TestAMessageThatReachedNobodyIsCertainlyCancelledAcrossARestart`. `TestAShortStopLeavesALongMessageCertainlyCancelled` checks that a stop does not mark every message.

**Cost.** Far more cancelled messages keep *may have arrived* although they never did: a short one that was offered to an absent partner, and most that waited while the sender was offline or the contact was parked.
Each message has two more optional fields in the store.

The count goes by the device's clock, so it is too low if that was set back together with the folder. No input then shows that any time has passed, which is the case above that has no fix.
`messenger.TestBugAClockThatGoesBackWithTheFolderMakesNoCancellationCertain` shows it, as an expected failure. By reading, the count is also too low for a message that was written while the clock was ahead.

## A trial of the file's birth time

We tried whether a store could recognise a copy of itself by its file's inode and birth time, on ext4.

| what was done to the folder | inode and birth time |
|---|---|
| moved within the disk | the same |
| an old copy was copied over it with `cp -a` | **the same** |
| replaced by a copy from `cp -a` or `tar` | new |
| moved to another file system and back | **new** |

So the check misses the plainest way of putting a folder back, and snapshots too, and takes a move to another disk for a restore. A desk that was moved would withdraw all of its published answers until each was confirmed. We did not build it.
