# Bug 94: wiping a renamed store destroyed the one that had taken its place

**Found by** a tester of the clients, on the real programs.


**How it showed.** While a chat ran, the user renamed its folder, restored a backup under the old name, and wiped the renamed folder. The new store was destroyed, and the old one kept its pages.

**Cause.** The command asked the running chat to wipe, and the chat went by the path that it had opened. A change of passphrase did the same.

**Fix.** A store remembers which folder it opened, and touches nothing by path once that path names another (`Store.Moved`). It then overwrites the two files that it has open, lets go of its lock, and says that it has moved.
The command finishes the wipe in the folder that the user named. A chat likewise removes only its own address.

**Test.** `appcmd.TestWipingARenamedStoreSparesTheOneInItsPlace`.

**Cost.** A chat whose folder has been renamed refuses a backup, an unlocking and a change of passphrase until it is restarted. A wipe from its page leaves the key file, and says so.
