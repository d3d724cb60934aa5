# Bug 374: A lifetime that was chosen after a tip never reached the desk

**Found by** An independent test of the clients. It came from the fix of [bug 283](bug-283-a-reading-source-visits-its-mailbox.md).

**How it showed.** A source tipped a listed desk, and set messages to disappear. The desk had a line for it, and yet both kept the answers for good.

**Cause.** The setting travels on a line or with a post. Only a message ended the parking.

**Fix.** Choosing a lifetime ends it too. If the desk gives the source no line, the setting has always had to wait for a post, and the source is now told so until the desk confirms it.

**Tests.** `messenger.TestASourceThatOnlyReadsVisitsNoMailbox` and `TestASourceIsToldWhileItsDeskLacksItsLifetime`.

**Cost.** Such a source visits its mailbox, as one that has written does. The guides say so.
