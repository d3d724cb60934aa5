# Bug 372: A listing that had not begun kept answers from a source

**Found by** An independent test of the clients. It came from the fix of [bug 283](bug-283-a-reading-source-visits-its-mailbox.md).

**How it showed.** An edition listed a desk from a week on. A source that tipped it was parked at once, and got no answer although both were online. Both sides said that answers waited in the table.

**Cause.** Any later listing counted as a present one.

**Fix.** A desk counts as listed only for the present issue or the next. The turns at reading still count every later listing, so no traffic changes.

**Tests.** `messenger.TestAListingThatBeginsMuchLaterParksNobody`.

**Cost.** A source that meets its desk on a line before the listing begins is not parked afterwards.
