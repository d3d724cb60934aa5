# Bug 132: a desk that started on a full disk shut its owner out until it was restarted

**Found by** a tester of the clients, on the real programs.

**How it showed.** `deaddrop serve` started while its disk was full, and the disk was then freed. Journalists worked as usual, but `journalist revoke` and `lock` failed, and `wipe` destroyed the key without stopping the desk.

**Cause.** Commands find a running desk by its address file, which was written only once. The warning went to the owner's page, whose address was in that file.

**Fix.** The desk tries again every second, and `serve` prints the warning.

**Test.** `web.TestCommandsReachAChatOnceItsDiskHasRoomAgain`.

**Cost.** None. While the disk stays full, those commands still fail with an error. The owner can free one block, or stop the desk and run them on its store, which has room set aside.

**The tester of this fix found** another way to the same state. Two commands that cleared up after a crash at the same time, one of them delayed, deleted the address of a desk that was just starting.
A running chat now checks its address every second, and writes it again if it is gone (`web.TestAChatReplacesAnAddressThatWasDeleted`).
