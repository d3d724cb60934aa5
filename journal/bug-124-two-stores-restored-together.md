# Bug 124: two stores that went back to the same moment told nobody

**Found by** the randomised test of [bug 123](bug-123-unmarked-loss-after-two-restores.md), in 10 of 200 histories.

**How it showed.** Both partners made a backup, exchanged messages, and restored the backups. The messages were gone from both stores, and once the partners had heard each other neither had a notice.

**Cause.** A restore was noticed only if the two histories differed. `deaddrop restore` added a notice of its own, but removed it when the partner was first heard.

**Fix.** That notice now gives way to the usual one about a restored store, which stays until it is dismissed. The restored store also tells its partner, with a new type of piece. One `deaddrop restore` on either side is enough.

**Test.** `messenger.TestTwoStoresThatAreRestoredTogetherTellBothUsers`.

**Cost.** One piece. After `deaddrop restore`, both sides of every conversation get a notice even if nothing was lost, as the guide for sources already said. Two contacts who compare their notices can guess that they talk to the same store, as they already could from its hours online.

**Left, because no fix is possible.** If both folders or disks are put back without `deaddrop restore`, to states that agree, every byte that either messenger can read is the same as if both had been switched off meanwhile.
The servers cannot help, because they must not know that the conversation exists. So nobody is told, and a message that was queued in the copy and is now cancelled is called certainly cancelled, although the abandoned copies may have exchanged it.
For the same reason a sender cannot tell a partner who was absent from one who was shown the message and then put back a folder, if position 3 reported an absence for that round.
A file's inode or time of change would give away some copies, but not the snapshot of a disk, and would raise false alarms whenever a folder is moved between disks or its permissions change.
The expected failure is `messenger.TestBugTwoFoldersThatGoBackTogetherAreNoticed`.
