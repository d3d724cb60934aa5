# Bug 44, in backups: a new backup held messages that had disappeared

**Found by** the independent reviews of the messenger and of the page and hostile peers at commit 4cd39cd.

**How it showed.** `deaddrop backup`, while no chat ran, wrote a message that had expired a month before.

**Cause.** A store that is not running erases only when it is closed, which is after the backup.

**Fix.** The backup leaves out every message that is hidden. Erasing first would not do: it needs a disk that can be written, and must wait while the clock is in doubt.

**Test.** `messenger.TestABackupHoldsNoMessageThatHasDisappeared`.

**Cost.** A backup that is made with the clock ahead lacks the messages that this clock hides. The store keeps them while the clock is in doubt.

**That fix was later reversed in part,** because its cost was a loss of data: whoever restored such a backup had lost live messages. A backup now drops exactly what the store may erase, by the same function, and counts the machine's uptime first, as closing does.
The new cost is the opposite one. If the machine was off or asleep, or does not run Linux, and the messenger has not been online since, a backup keeps expired text, encrypted and hidden. An offline store cannot tell that case from a clock that is ahead.
So the test above now keeps its machine on for the month, and `messenger.TestABackupUnderAClockThatIsAheadHoldsEveryLiveMessage` tests the other side.

**The present fix tells the user, who can tell the two cases apart.** A backup again leaves out every message that the clock hides. The command and the page say how many of those the store still holds, and advise setting the clock and making another backup if it is ahead. The store erases nothing on the clock's word.
`messenger.TestABackupHoldsNoMessageThatDisappearedWhileTheMachineWasOff` shows the first case. `TestABackupUnderAClockThatIsAheadSaysWhatItLeavesOut` replaces the test of the other side, and `web.TestThePageSaysWhatABackupLeavesOut` tests the page.
The cost is that someone who ignores the count, under a fast clock, has a backup without those messages.
