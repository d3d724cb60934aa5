# Bug 165: a chat whose files had left the disk confirmed messages into deleted files

**Found by** a tester of the clients, on the real programs.

**How it showed.** While a chat ran, its folder was moved to another disk, or a program replaced both mirrors with copies. The chat went on without a warning. All that it confirmed or queued from then on was gone at the next start.

**Cause.** It wrote to the files that it had open, which no longer had names. Only `wipe`, `backup` and `passphrase` checked for a move.

**Fix.** Before and after each write, the store checks whether both mirrors have been deleted, or replaced in their folder. If so the write fails, so nothing is confirmed, and the warning says to restart on the folder that has the files. A store that is renamed on the same disk goes on working.
What the chat writes between the making of the copies and the removal of the originals is missing from the copies. No program can tell that its files are being copied, and such a copy is treated like any restored backup.

**Test.** `store.TestWritesFailOnceTheFilesAreGone`.

**Cost.** Four calls of `stat` for every write, whoever talks. Such a chat exits within about a second.

**A gap, found by a tester of the fix.** The chat ran on, and its page still showed every message, even after `deaddrop wipe` had succeeded on the moved folder. The command cannot find the chat, because nobody holds the copy of its lock. Now the chat looks every second, and once its files are gone it closes the store and exits with that error. The test is `web.TestAChatEndsOnceItsFilesAreGone`. The cost is that the reason appears on the terminal or in the service's log, and not on the page. The deleted originals are not overwritten, as with any file that `mv` has deleted.
