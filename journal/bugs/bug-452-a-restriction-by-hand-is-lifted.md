# Bug 452: Opening a conversation could lift the restriction of a request to continue it

**Found by** A review of the fix of bug 397, by reading.

**How it showed.** A request was restricted to one journalist by hand. The conversation that it continued was restricted to the same one, and later opened to all. So was the request.

**Cause.** A request followed that conversation whenever their lists of readers were equal. So did one that damage had left restricted with no readers.

**Fix.** A request records that its readers were chosen for it, and then follows no other conversation.

**Tests.** `messenger.TestOpeningAConversationLiftsNoRestrictionThatWasSetByHand`.

**Cost.** One optional field. Restrictions that were stored earlier lack it, and are still compared by their lists.
