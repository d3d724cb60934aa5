# Bug 913: after the browser's data was cleared, the open site saved into deleted files

**Fixed.**

**Found by** an independent tester, a model, in Chromium.

**How it showed.** A source cleared the browser's data with the tab open, and then wrote a tip. The page said *Posted*, and the next visit had no vault, so no answer could be read. A conversation from before the clearing still opened in that tab.

**Cause.** Chromium deletes an origin's files, and leaves those that are open working. The shell took a write and a flush that succeeded for a save.

**Fix.** After each flush the shell looks the file's name up again, and the save fails if it is gone. So nothing is called saved, and no knock leaves. Every visitor's page also looks the names up once a second. If one is gone it ends both Workers, says so, and starts afresh.

**Test.** `site.TestClearingTheBrowsersDataReachesAnOpenPage`, in Chromium and Firefox.

**Cost.** Five look-ups a second, and one for each write. The page makes its files again at once, as for any visitor, so whoever wants no trace must close the tab first.

An independent tester, a model, then tried 25 clearings in quick succession, and one with a second tab waiting, in Chromium. The page started afresh, and a vault that was made afterwards opened in another tab.
