# Bug 164: a `send` or `knock --tip` failed with a plain error, and was sent all the same

**Found by** a tester of the clients, on the real programs.

**How it showed.** Writes to the second mirror failed during one command. A `send` that the user then repeated arrived twice. A tip that had failed, and that `inbox` did not show, was posted after the next start.

**Cause.** That of [bug 163](bug-163-failed-remove-erased-later.md). A new contact's record was deleted after the failure, but only once, on the same failing disk.

**Fix.** That of bug 163. If the program ends while the disk still fails, nothing can undo the write, and the error has said that the change may still take effect. An error without those words means that the write was undone in both mirrors, or never began.

**Test.** `messenger.TestAFailedChangeIsUndone` and `TestAnErrorWithoutDoubtMeansThatNothingChanged`.

**Cost.** See bug 163.

**A late warning, found by a tester of the fix.** [scripts.md](../../docs/scripts.md) allows a script to repeat a command if `inbox` shows neither the change nor a warning. Only the periodic clean-up set that warning, up to a tenth of a period later, so a script that asked at once queued its tip twice. Now `Status` asks the store whether any write has yet to be undone. The test is `messenger.TestAWarningLastsFromAFailedWriteUntilItIsUndone`.

**A contact left parked, found by the same tester.** `deaddrop lines` moves a contact off a line with two writes, of which the first parks it. If the second failed, the error was a plain one, and the contact stayed parked. Now the contact goes back to its old line, and may miss a round. If that write fails too, the error says that a conversation was left parked and must be resumed. The test is `messenger.TestAFailedSetLinesParksNobodySilently`.
