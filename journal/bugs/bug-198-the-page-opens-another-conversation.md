# Bug 198: unlocking opened another conversation, and a message went to the wrong person

**Found by** an independent test of the web page in Chromium.

**How it showed.** With a draft of one space in a second conversation, a user locked and unlocked the page, typed and pressed Enter. The text was delivered to the second contact.

**Cause.** The page opened the first conversation that had a draft, and focused its box. Enter in the search box had the same fault: it opened the first result, which could be any conversation whose messages mention the name.

**Fix.** The page opens no conversation by itself. The list shows which conversations have drafts. Enter in the search box opens a conversation only if no other has the searched text in its name.

**Tests.** `web.TestThePageOpensNoConversationByItself` and `TestEnterInTheSearchOpensOnlyTheConversationWithThatName` fail without the fix. Older tests that relied on the automatic opening now click on the conversation.

**Cost.** After a reload, a user clicks once to go on with a draft.
