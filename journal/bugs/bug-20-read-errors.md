# Bug 20: a passing read error destroyed intact records

**Found by** the independent review of the messenger at commit 4cd39cd.

**How it showed.** If reads failed in both mirrors while the store opened, as during a reset of a USB disk, the store overwrote those pages with zeros and reported "damage beyond repair". An error in one mirror did the same if the other was half written, damaged or old.

**Cause.** Recovery took a page that could not be read for one that had failed its check.

**Fix.** If the disk fails to read any page of a mirror, `Open` fails with `ErrUnreadable` and changes nothing. A copy of the key that cannot be read is left alone, and the other copy is used. The client's other stored file, the state of a line in a `client.FileStore`, already has a checksum and is not replaced after a read error; backups have a checksum too.

**Tests.** In `store`: `TestAPassingReadErrorDestroysNoRecord`, `TestAReadErrorInTheOnlyGoodCopyDestroysNothing`, `TestAnOldMirrorIsNotUsedWhileTheNewerCannotBeRead`, `TestAReadErrorInOneMirrorChangesNothing` and `TestAKeyThatCannotBeReadIsNotCalledDamaged`.

**Cost.** A store with a lasting bad sector no longer opens by itself. The error names the file, and says to copy the files to a good disk, where the unreadable pages count as damage, or to move the failing mirror away.

**Failed attempts.** The first fix opened the store without an unread page if everything that could be read agreed. A review found that this still lost records: with one old mirror, and the newer pages of the other unread, the store ran on the old data, and its next writes overwrote the newer records. One unread page was enough, and no other page shows that case. Reading a failed page again before the repair only narrows the window.
