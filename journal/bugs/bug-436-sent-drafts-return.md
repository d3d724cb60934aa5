# Bug 436: a second tab brought back a draft that had been sent

**Found by** an independent test of the web page in Chromium.

**How it showed.** A tab that had only loaded a draft's first words saved them again once the finished text was sent. A draft also came back if another tab corrected one word in four and sent it.

**Cause.** Each tab guessed whether the sent text descended from its own. It knew only one generation, which a reload broke, and compared first letters, last letters and words. See bugs [81](bug-81-send-destroys-another-draft.md) and [201](bug-201-tabs-share-one-draft.md).

**Fix.** The server now decides, by optimistic concurrency control. A save names the revision that it replaces, and inherits that draft's identity. If another tab has replaced the revision first, the save begins a second draft. The server remembers which identities were sent, and after any send each tab asks about its own. The page's `settleDraft`, `keepsMostOf` and three of its four maps are gone.

One comparison of texts remains, at the server: a save that leaves less than half of the text in place begins a new draft. With revisions alone, typing "ok" over a long draft in a second tab would empty the first tab too, which `TestADraftStaysIfAnotherTabSentSomethingElseInItsPlace` forbids. If the comparison takes a correction for a new draft, the old text stays in the other tab, and nothing is lost.

**Tests.** `web.TestTheFirstWordsOfASentDraftDoNotComeBack` and `TestADraftThatAnotherTabCorrectedAndSentDoesNotComeBack`. The older tests of drafts keep their checks.

**Cost.** The server keeps eight bytes in memory for each draft that was sent. A draft that one tab deletes without sending is kept again if another open tab still has it.
