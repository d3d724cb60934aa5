# Bug 954: `deaddrop status` changed a store's folder after a crash

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** After a messenger was killed, `status` deleted its address files, so the folder's date showed when somebody had looked.

**Cause.** It found the messenger with `web.Address`, which also clears up.

**Fix.** It uses `web.PeekAddress`, which creates and deletes nothing.

**Tests.** `web.TestPeekingAfterACrashChangesNothing`.

**Cost.** The stale address stays until another command runs.
