# Bug 96: a restored store forgot that it needed a proxy

**Found by** a tester of the clients, on the real programs.

**How it showed.** A user made a backup, later started the messenger with `--socks5`, and then restored the backup. A start without `--socks5`, which the original store refused, now connected directly.

**Cause.** The mark that requires a proxy is in the store, so the restore took it back too. Nothing in an older backup can know of it, and a mark outside the store would outlast a wipe.

**Fix.** A restored store that lacks the mark does not connect until its user has answered the question. A start with `--socks5` sets the mark. `--direct`, at the restore or at one start, says that the original never used a proxy, and so does a box in the page's dialog.
None of those lifts a mark that the backup has. `restore --direct` is off by default, because the safe answer is the proxy.

**Tests.** `messenger.TestARestoredStoreStillRequiresItsProxy`, which was an expected failure, `TestOnlyTheDoubtOfARestoreCanBeLifted`, `commands.TestScripts/desk` and `web.TestBrowserLocksBacksUpAndRestores`.

**Cost.** A script or service that restores a store and starts it without a proxy must add `--direct` to the restore. The store's settings have one more field, which an older program ignores.
A folder that is copied back by hand is not a restore, and the program cannot tell it from the original.
