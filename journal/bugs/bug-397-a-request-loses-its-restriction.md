# Bug 397: A request to continue a restricted conversation could be open to every journalist

**Found by** An independent test of the clients.

**How it showed.** A reconnection was declined, knocked again, and came back unrestricted. A conversation was restricted after a request to continue it had come, and the request followed only if the desk restarted.

**Cause.** A repeated knock carries no tip, and so no claim. A request copied the restriction only when it was read from the desk's log.

**Fix.** A conversation remembers the last eight declined requests that claimed to continue it. A request follows a change of that conversation's readers, unless it has been given others.

**Tests.** `messenger.TestADeclinedReconnectionIsRestrictedWhenItKnocksAgain` and `TestARequestFollowsTheReadersOfTheConversationThatItContinues`.

**Cost.** Declining such a request takes one more write. If the store is too full for that, or the tip was not yet whole, the claim is lost, as in the open part of bug 388.
