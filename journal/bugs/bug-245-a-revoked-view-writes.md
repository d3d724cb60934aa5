# Bug 245: a revoked journalist's view in the Go package could change the desk

**Found by** an independent test of the messenger and its store.

**How it showed.** After `RevokeJournalist`, that journalist's view added a contact and took away three lines.

**Cause.** Only calls that name a conversation checked the access.

**Fix.** `Messenger.do`, through which every write goes, refuses a view without access. The lines, the proxy and knocking are the owner's alone, as on the page.

**Tests.** `messenger.TestAJournalistsViewChangesOnlyWhatItMay` fails without the fix.

**Cost.** A program that made those calls in a journalist's view must use the owner's.
