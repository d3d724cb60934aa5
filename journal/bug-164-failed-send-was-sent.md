# Bug 164: a `send` or `knock --tip` failed with a plain error, and was sent all the same

**Found by** a tester of the clients, on the real programs.

**How it showed.** Writes to the second mirror failed during one command. A `send` that the user then repeated arrived twice. A tip that had failed, and that `inbox` did not show, was posted after the next start.

**Cause.** That of [bug 163](bug-163-failed-remove-erased-later.md). A new contact's record was deleted after the failure, but only once, on the same failing disk.

**Fix.** That of bug 163. If the program ends while the disk still fails, nothing can undo the write, and the error has said that the change may still take effect. An error without those words means that the write was undone in both mirrors, or never began.

**Test.** `messenger.TestAFailedChangeIsUndone` and `TestAnErrorWithoutDoubtMeansThatNothingChanged`.

**Cost.** See bug 163.
