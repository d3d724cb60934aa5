# Bug 201: a second tab destroyed a draft, or brought back one that had been sent

**Found by** an independent test of the web page in Chromium.

**How it showed.** Typing and deleting a letter in a second tab emptied the first tab's draft at its next reload. Finishing and sending a draft in the second tab made it return, unsent, in both.

**Cause.** The messenger kept one text for each conversation, and the last writer won. A tab could not tell that a text which was sent had been made from its own.

**Fix.** Each tab has its own version of a draft, up to 16. A save replaces only that tab's version and the one that it was made from. A tab drops its text when a draft that was made from it is sent.

**Tests.** `web.TestASecondTabDoesNotDestroyADraft`, `TestAClosedTabsDraftIsTheNextToBeLoaded` and `TestADraftThatAnotherTabFinishedAndSentDoesNotComeBack` fail without the fix. `TestADraftStaysIfAnotherTabSentSomethingElseInItsPlace` guards against dropping too much.

**Cost.** Drafts can take 16 times as much memory.

**The tester of this fix found** a regression. A text that replaced a draft in another tab counted as made from it if both began with the same letter, so sending it destroyed the first tab's draft.
It must now keep over three quarters of that draft's words. The guarding test has such a text.
