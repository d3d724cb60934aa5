# Bug 373: A parked source was not told that its desk had left the list

**Found by** An independent test of the clients. It came from the fix of [bug 283](bug-283-a-reading-source-visits-its-mailbox.md).

**How it showed.** A source tipped with an old card, or just before the listing ended. The desk answered on a line, and the source saw neither the answer nor any advice for a day.

**Cause.** The advice was given only once the desk had been heard.

**Fix.** It is also given while the tip waits on the boards. The conversation still does not resume by itself, since an adversary who seizes a desk can cause the end of its listing.

**Tests.** `messenger.TestASourceWhoseDeskLeavesTheListBeforeAnsweringIsTold`.

**Cost.** None.
