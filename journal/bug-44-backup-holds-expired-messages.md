# Bug 44, in backups: a new backup held messages that had disappeared

**Found by** the independent reviews of the messenger and of the page and hostile peers at commit 4cd39cd.

**How it showed.** `deaddrop backup`, while no chat ran, wrote a message that had expired a month before.

**Cause.** A store that is not running erases only when it is closed, which is after the backup.

**Fix.** The backup leaves out every message that is hidden. Erasing first would not do: it needs a disk that can be written, and must wait while the clock is in doubt.

**Test.** `messenger.TestABackupHoldsNoMessageThatHasDisappeared`.

**Cost.** A backup that is made with the clock ahead lacks the messages that this clock hides. The store keeps them while the clock is in doubt.
