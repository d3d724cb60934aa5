# Bug 333: `save` misled when the running messenger was of the other release

**Found by** an independent test of the clients.

**How it showed.** The new `save` told the user of an old messenger that messages would not disappear, and they did. The old `save` with a new messenger never started the file's lifetime.

**Cause.** The fix of bug 242 changed what an existing request does.

**Fix.** That request starts the file's lifetime again, and only that file's. Reading without doing so is a new request, which an old messenger refuses before anything changes. The command then says to restart it.

**Tests.** `appcmd.TestSaveRefusesAChatOfAnotherRelease` and `web.TestOnlyPeekingLeavesAFilesLifetimeUnstarted`.

**Cost.** The new `save` needs the messenger to have been restarted.
