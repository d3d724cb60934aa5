# Bug 855: a refused text was promised a line, and a delivered one was offered a post

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** The site refused a text that was too long to post, and said that it would be sent on a line. Nothing was queued, and the site has no lines. On the source's page, the dialog for a post stayed open after its message had been delivered on the line. A first reply also ended the conversation's parking with no warning.

**Cause.** One error served both a queued message and a text that was only being priced. The dialog never looked at its message again.

**Fix.** The refusal of a text that is not queued says that nothing was sent, and a vault's problems never advise a line. The dialog closes once its message goes by another way. Before a first reply, the page says what sending it exposes, and the conversation can be parked beforehand.

**Tests.** `site.TestAFailedOrDeclinedTipIsSentAgain` and `web.TestBrowserSaysWhatMovesATipOrAReplyNext`.

**Cost.** None.
