# Bug 923: beside a draft that did not fit, a sent reply came back

**Fixed.**

**Found by** an independent tester, a model, on the readers' site in Chromium.

**How it showed.** A source pasted a very long text into the tip's box, and the page said that it could not be saved. The source then posted a reply in a conversation. After a lock, that reply was in its box again. A removed conversation's draft would have stayed in the vault too.

**Cause.** All drafts are one record, so the vault refused the deletion together with the long text.

**Fix.** After a refusal, the page stores the earlier drafts again, without those that have been deleted.

**Test.** `site.TestADraftThatDoesNotFitKeepsNoOtherFromBeingDeleted`.

**Cost.** None. While one draft does not fit, new text in the others is still not saved, and the page says so. Its advice is to remove a conversation, where shortening the text would do.
