# Bug 20: a passing read error destroyed intact records

**How it showed.** If reads failed in both mirrors while the store opened, as during a reset of a USB disk, the store overwrote those pages with zeros and reported "damage beyond repair". An error in one mirror did the same if the other was half written, damaged or old.

**Cause.** Recovery took a page that could not be read for one that had failed its check.

**Fix.** Opening never overwrites an unread page, of a mirror or of the key file. The store opens without it only if its copy is intact and repair would overwrite no piece of any record, and then warns the user. Otherwise `Open` fails with `ErrUnreadable` and changes nothing. The client's other stored file, the state of a line in a `client.FileStore`, already has a checksum and is not replaced after a read error; backups have a checksum too.

**Tests.** In `store`: `TestAPassingReadErrorDestroysNoRecord`, `TestAReadErrorInTheOnlyGoodCopyDestroysNothing`, `TestTheStoreOpensWithoutAPageThatOneMirrorCannotRead` and `TestAKeyThatCannotBeReadIsNotCalledDamaged`.

**Cost.** A store with a lasting bad sector in both copies of a page, or with one together with an interrupted write, no longer opens by itself. The error says to copy its files to a good disk, where the unreadable pages count as damage. A single bad sector is no longer rewritten at once, so the warning can recur.

**Not chosen.** Reading a failed page again before the repair. That only narrows the window.
