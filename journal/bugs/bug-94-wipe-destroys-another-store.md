# Bug 94: wiping a renamed store destroyed the one that had taken its place

**Found by** a tester of the clients, on the real programs.


**How it showed.** While a chat ran, the user renamed its folder, restored a backup under the old name, and wiped the renamed folder. The new store was destroyed, and the old one kept its pages.

**Cause.** The command asked the running chat to wipe, and the chat went by the path that it had opened. A change of passphrase did the same.

**Fix.** A store remembers which folder it opened, and touches nothing by path once that path names another (`Store.Moved`). It then overwrites the two files that it has open, lets go of its lock, and says that it has moved.
The command finishes the wipe in the folder that the user named. A chat likewise removes only its own address.

**Test.** `appcmd.TestWipingARenamedStoreSparesTheOneInItsPlace`.

**Cost.** A chat whose folder has been renamed refuses a backup, an unlocking and a change of passphrase until it is restarted. A wipe from its page overwrites the files, but cannot remove them.

**The tester of this fix found** the same loss if the files were moved and not the folder, so a store now also counts as moved once neither of its two files is at its path. The page also said "Everything has been wiped" while the key file was left, and a second request would have wiped the other store.
Such a chat now refuses further wipes, and ends with the error. That first repair left the key file, and the page said only that deaddrop had stopped.
An open store now holds its key file open too, and overwrites it first. The page says that the wipe is not finished, and how to finish it, because a move to another file system leaves a copy that no open file reaches (`web.TestAWipeFromThePageOfAMovedStoreDestroysItsKeyAndSaysWhatIsLeft`).

A second tester moved only the key and one mirror. The store then did not count as moved, and the wipe left that key intact. A wipe now always overwrites a key file that has left its path (`store.TestAWipeDestroysAKeyThatWasMovedWithOneMirror`).
