# Bug 244: damage to a store was never reported if a command opened it first

**Found by** an independent test of the messenger and its store.

**How it showed.** After all of `pages.1` was zeroed, `send` repaired the store, and no later command said so.

**Cause.** The warning is kept only in memory, and most commands print no warnings.

**Fix.** Every command that opens a store prints that warning (`Messenger.Damage`). A first attempt saved the warning for a week. It was dropped, because a user could then not tell an old repair from damage that keeps coming back.

**Tests.** `appcmd.TestAnyCommandReportsTheRepairThatItMakes` fails without the fix.

**Cost.** None.
