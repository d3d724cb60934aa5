# Bug 957: A declined reconnection came back, and kept a reader who was then taken off

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** A conversation was restricted to Ana, and its reconnection was declined. Bob was added as a reader, and the source knocked again. The owner then left only Bob, but the new request stayed Ana's alone.

**Cause.** The request got the readers that it had at the decline, less those that the conversation had lost since. They differed from the conversation's, so it no longer counted as following them.

**Fix.** A request that merely followed its conversation takes that one's present readers when it comes back.

**Test.** `messenger.TestADeclinedReconnectionStillFollowsItsConversation` fails without the fix.

**Cost.** If the conversation's restriction was lifted meanwhile, the request has none either, as if it had never been declined.
