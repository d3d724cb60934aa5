# Bug 17: `inbox --new` marked what it had not printed, and printed old messages again

**Found by** the independent reviews of the messenger and of security at commit 4cd39cd.

**How it showed.** If the output could not be written, or a later contact had just been removed, the command failed after it had marked messages as read. Disappearing ones were then erased unseen. Separately, if an unread message had disappeared, an older one was printed in its place.

**Cause.** Each contact was marked as it was fetched, and the answer was printed last. The unread messages were taken to be the last `unread` ones, and that count included messages that were hidden but not yet erased.

**Fix.** A command collects its marks, and makes them only after its answer is printed, and synced if the output is a file. That also covers the lifetimes that a plain `inbox` and `export` start. A contact now says up to which number it has been `read`, the command selects by that, and `unread` counts no hidden message.

**Tests.** In `appcmd`: `TestInboxNewMarksOnlyWhatItPrints`, `TestInboxNewLosesNoMessageThatItDidNotPrint`, `TestInboxNewPrintsNoMessageTwice` and `TestAFailedOutputStartsNoLifetime`.

**Cost.** A crash between printing and marking prints a message twice. When no chat runs, the command holds the store until its output has been taken. A pipe that accepts the output counts as printed.
