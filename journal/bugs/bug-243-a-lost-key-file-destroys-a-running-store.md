# Bug 243: a running messenger whose key file was lost went on confirming messages, and an old key file let the old passphrase in

**Found by** an independent test of the messenger and its store.

**How it showed.** With the file `key` emptied or deleted, a messenger confirmed a message, refused a backup, and could never be opened again. With the file from before a change of passphrase, the old passphrase unlocked it and backed it up.

**Cause.** Nothing looked at that file after the store was opened, apart from the check of a passphrase, which believed whichever file was there.

**Fix.** The store keeps its sealed key in memory, and checks passphrases against that. It compares the file ten times a period and when it closes, and writes it again. While it cannot, every write fails, and a backup still works.
A wipe first changes the date of the lock file, which needs no room on the disk. A store that sees that never writes its key again, and refuses backups.

**Tests.** `messenger.TestARunningMessengerRestoresItsKeyFile`, `TestNothingIsConfirmedWhileTheKeyFileCannotBeRestored` and `TestAnOldKeyFileDoesNotUndoANewPassphrase` fail without the fix. `TestARunningMessengerDoesNotUndoAWipe` guards the wipe.

**Cost.** A running messenger reads 8 KiB ten times a period. Deleting the key file by hand no longer destroys a running store. Both copies of the key are still in one file, so losing that while the messenger is stopped loses the store.

**The tester of this fix found** three faults.

- The check read the kernel's cache, and so missed damage on the device. On Linux it now reads the device every ten periods and at the close, and a page that cannot be read is written again. Only a test on a loop device shows that, and CI has none.
- Any change to the lock file counted as a wipe. The mark is now one particular date.
- The second release's `wipe` sets no mark, nor does `shred`, so a process that had the store open undid them. A key file that was overwritten and then deleted now counts as wiped.
  A check that falls between those two steps still restores it, so the changelog says to wipe with the new program.
