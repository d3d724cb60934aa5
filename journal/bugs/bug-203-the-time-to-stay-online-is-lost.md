# Bug 203: the time until which a source must stay online was lost

**Found by** an independent test of the web page in Chromium.

**How it showed.** The reminder was gone after a restart of `deaddrop chat`, and after the language was changed in a second tab.

**Cause.** The time was one of the page's preferences, which live in memory, and each tab posted all its preferences whenever one changed.

**Fix.** The time is in the store's settings (`Messenger.StayUntil`), and a tab posts only the preference that it changes. The language still lasts only until a restart, since the page needs it before the store is open.

**Tests.** `web.TestTheTimeToStayOnlineOutlastsOtherTabsAndARestart` fails without the fix.

**Cost.** The settings have one more optional field.
