# Bug 96: a restored store forgets that it needs a proxy

**Found by** a tester of the clients, on the real programs.


**This bug is open.**

**How it shows.** A user makes a backup, later starts the messenger with `--socks5`, and then restores the backup. A start without `--socks5`, which the original store refused, now connects directly.

**Cause.** The mark that requires a proxy is in the store, so the restore takes it back too. Nothing in an older backup can know of it, and a mark outside the store would outlast a wipe.

**Test.** `messenger.TestBugARestoredStoreStillRequiresItsProxy`, an expected failure.

**What has been done.** `deaddrop restore` and the guide for sources now say so. That is not a fix.

**A fix to try.** Make every restored store that lacks the mark demand `--socks5` or `--direct` once. A restore from the page needs a way to ask that question, and every script or service that restores a store and starts it would have to change.
