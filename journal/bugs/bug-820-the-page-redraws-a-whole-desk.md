# Bug 820: the page redrew a whole desk for each key

**Fixed.** Nothing was lost or wrong.

**Found by** timing the page on a desk with 5,000 conversations.

**How it showed.** A conversation of 10,000 messages took 8 s to open, and ten keys took 27 s or more.

**Cause.** Every change redrew and measured every row of the list and every message.

**Fix.** The page draws the latest 100 of each, and more on request. [large-desk-page](../large-desk-page.md) has the rules and the times.

**Tests.** `web.TestALongConversationOpensWithItsRecentAndUnreadMessages` and `TestALongListOpensWithItsRecentConversations`. They check what is drawn, and not how long that takes.
