# Bug 437: a restricted conversation stayed in the dialog that frees a line

**Found by** an independent test of the web page in Chromium.

**How it showed.** With every line taken, a journalist opened *Talk faster…*, and a colleague restricted a conversation that had a line. The dialog went on showing its name, and that it was online.

**Cause.** The list of conversations to park was filled only when the dialog opened.

**Fix.** Each drawing removes the conversations that the journalist can no longer read. If the chosen one goes, none is chosen, so that no other is parked by mistake.

**Tests.** `web.TestARestrictedConversationLeavesTheChoiceOfALine`.

**Cost.** None.
