# Bug 244: damage to a store was never reported if a command opened it first

**Found by** an independent test of the messenger and its store.

**How it showed.** After all of `pages.1` was zeroed, `send` repaired the store, and no later command said so.

**Cause.** The warning was kept only in memory.

**Fix.** The time of a repair is saved, and the warning lasts a week.

**Tests.** `messenger.TestARepairIsReportedAtLaterOpeningsToo` fails without the fix.

**Cost.** The warning also lasts a week after a crash that tore a write.
