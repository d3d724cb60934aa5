# Bug 375: A restored source was promised a recovery that needed a line

**Found by** An independent test of the clients. It came from the fix of [bug 283](bug-283-a-reading-source-visits-its-mailbox.md).

**How it showed.** A source made a backup while it had only tipped, then talked on a line, and restored. It was told that the conversation would go on once both were online. But the backup was parked, so nothing happened.

**Cause.** The notice assumed that the conversation had a line.

**Fix.** The notice tells such a source to resume if it has written since the backup. The store cannot know that, and resuming by itself would expose every restored source that has only read.

**Tests.** `messenger.TestARestoredSourceThatIsParkedIsToldToResume`.

**Cost.** The user has one more step.
