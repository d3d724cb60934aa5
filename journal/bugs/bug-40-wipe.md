# Bug 40: `wipe --yes` could destroy nothing

**Found by** the independent reviews of the messenger and of security at commit 4cd39cd.

**How it showed.** With a suspended chat, the command waited a minute and left the store intact. It refused at once if the holder of the store had not been able to write its address. After an interrupted `restore` it said that there was no store, and left the key and the pages. In the first two cases `deaddrop lock` said that the store was "locked already".

**Cause.** The key was destroyed only by the running chat, or under the store's lock. The command also did not count `key.new` as a store.

**Fix.** The command, and `store.Wipe`, overwrite and remove the key before anything else. That is done in place, and the file is removed even if it cannot be overwritten. The command then asks a running chat to close and remove the rest, or does so itself. If the store is still held after about three seconds, it fails and says that a process has the store in its memory. `lock` and `unlock` name such a process too.

**Tests.** In `appcmd`: `TestWipeDestroysAnUnfinishedRestore`, `TestWipeDestroysTheKeyOfAStoreInUse`, `TestWipeDestroysTheKeyWhileTheChatIsSuspended` and `TestLockAndWipeTellOfAProcessThatHoldsTheStore`. In `store`: `TestWipeDestroysTheKeyWithoutTheLock`.

**Cost.** While the store is held, its encrypted pages stay, so that a second `wipe` can confirm that the holder has gone.

**Not chosen.** Killing the holder. A lock does not portably name its process, and the command might end the wrong one.

A review found that `wipe` failed with "no space left" on a full disk if the page files had holes, and did not overwrite the pages after the first hole. The key was destroyed all the same. Pages that read as zeros are now skipped (`store.TestWipeOverwritesEveryPageAndFillsNoHole`).
