# Bug 205: the page gave false advice about a source's name and about a new passphrase

**Found by** an independent test of the web page in Chromium.

**How it showed.** A desk said that only you see a source's name, although every journalist does. After a change of passphrase, the page advised backing up, wiping and restoring to get a new key.

**Cause.** The first text was written for a personal messenger. The second dated from before a new passphrase changed the store's key.

**Fix.** A desk says that every journalist sees the name, and the advice to wipe is gone.

**Tests.** `web.TestADeskSaysThatEveryJournalistSeesASourcesName` fails without the fix. The removed advice has no test.

**Cost.** None.
