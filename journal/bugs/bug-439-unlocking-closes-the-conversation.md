# Bug 439: unlocking did not return to the open conversation

**Found by** an independent test of the web page in Chromium.

**How it showed.** A user typed half a message, locked, unlocked and typed on. No conversation was open, so the keys went nowhere.

**Cause.** The fix of [bug 198](bug-198-the-page-opens-another-conversation.md) made the page open no conversation by itself.

**Fix.** A tab remembers the id of its open conversation, and returns to it when the passphrase is entered in that tab. The composer takes the focus only if nothing was typed meanwhile. An unlock by a command or another tab still opens none.

**Tests.** `web.TestUnlockingReturnsToThisTabsConversation`. `TestThePageOpensNoConversationByItself` now leaves its conversation before it presses the padlock, and has one open before the unlock by a command.

**Cost.** A locked page keeps one random id in its memory.
