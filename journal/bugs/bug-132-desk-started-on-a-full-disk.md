# Bug 132: a desk that started on a full disk shut its owner out until it was restarted

**Found by** a tester of the clients, on the real programs.

**How it showed.** `deaddrop serve` started while its disk was full, and the disk was then freed. Journalists worked as usual, but `journalist revoke` and `lock` failed, and `wipe` destroyed the key without stopping the desk.

**Cause.** Commands find a running desk by its address file, which was written only once. The warning went to the owner's page, whose address was in that file.

**Fix.** The desk tries again every second, and `serve` prints the warning.

**Test.** `web.TestCommandsReachAChatOnceItsDiskHasRoomAgain`.

**Cost.** None.

**The tester of this fix found** another way to the same state. Two commands that cleared up after a crash at the same time, one of them delayed, deleted the address of a desk that was just starting.
A running chat now checks its address every second, and writes it again if it is gone (`web.TestAChatReplacesAnAddressThatWasDeleted`).

**A remainder, fixed later.** While the disk stayed full, those commands still failed. An empty file needs no block, so the address now goes into the name of one, until the chat ends (`web.TestCommandsReachAChatWhileItsDiskIsFull`).
The address is a secret, so this is done only if nobody else can list the folder, as when deaddrop has made it. The cost is that the file system's journal, or an audit log of file names, may hold that secret, which is good until the chat ends.

**The limit that remains.** If others can list the folder, or the disk cannot take even an empty file, the commands fail until it has room. That breaks no promise: each ends with an error and claims nothing that it has not done, and nothing is lost.
A revocation that succeeds takes effect at once, and `wipe` destroys the key and says which process must still be ended. The owner can stop the desk and run the commands on its store, which has room set aside.
