# Bug 841: `position install --new-network` started no ledger on a freshly formatted disk

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** The script succeeded and deleted the enrolled folders, so it could not be repeated. No replica had a ledger.

**Cause.** It starts a ledger only in an empty folder, and a new ext4 file system holds `lost+found`.

**Fix.** It ignores that name, and says when it starts no ledger. It also syncs the node's keys on their machine before it deletes the only other copy.

**Test.** `commands.TestScripts/position`.

**Cost.** None.
