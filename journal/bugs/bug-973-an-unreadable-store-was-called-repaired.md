# Bug 973: a store that could not be read was called repaired, and had no backup

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** Every read of both files of pages failed, while writes worked. The desk said that nothing was lost, and `status` succeeded. `backup` failed and advised a restart, after which the store did not open.

**Cause.** The check of the files wrote a bad record again, and did not read it back. A backup read only the disk, although the process has every record in memory.

**Fix.** A repair counts only once it reads back. Otherwise the warning lasts until it does, and asks for a backup. If neither copy reads, `status` fails. A backup takes from memory whatever the disk does not give back.

**Test.** `messenger.TestAStoreThatCannotBeReadIsNotCalledRepaired` fails without the fix.

**Cost.** While a record does not read back, each check writes it once more.
