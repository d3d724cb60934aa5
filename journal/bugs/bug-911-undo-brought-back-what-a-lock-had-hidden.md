# Bug 911: after a lock, Undo brought back the passphrase and the tip

**Fixed.**

**Found by** an independent tester, a model, on the readers' site in Chromium.

**How it showed.** After a lock, Undo and Redo in the passphrase's field restored the passphrase, which then opened the vault. In a new vault they restored the last one's tip.

**Cause.** The lock reset the forms. That empties a field, and leaves the browser's history of its edits. The messenger's page locked in the same way.

**Fix.** `empty`, which both pages use, takes each field out of the document and puts it back, which drops its history. So does the reset of any form with a passphrase. The site also replaces its fields with new ones, which cannot depend on the browser.
An action that ends during a lock can no longer bring a screen or a dialog back.

**Tests.** `site.TestNothingThatWasTypedOutlastsALock` and `web.TestUndoBringsNothingBackAfterALock`.

**Cost.** None. The browser's memory may still hold the texts, and a keyboard may have learned words from them.
