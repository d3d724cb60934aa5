# Bug 398: Reconnecting a conversation that was parked by hand brought the source to its mailbox

**Found by** A review of the code.

**How it showed.** The new conversation took a line as soon as its user wrote in it, or at once if the desk was not listed. Whoever seizes a desk can find those who visit its mailboxes.

**Cause.** `Reconnect` treated every parked conversation as one that had only sent a tip.

**Fix.** The new conversation is parked for the same reason as the old one. One that is parked by hand borrows a line for its tip, and stays parked until it is resumed.

**Tests.** `messenger.TestAReconnectionStaysParkedAsItsUserChose`.

**Cost.** A conversation that gave its line to an earlier reconnection also counts as parked by hand.
