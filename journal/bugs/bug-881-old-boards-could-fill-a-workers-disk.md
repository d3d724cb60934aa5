# Bug 881: a gateway's old boards could make the worker beside it refuse uploads

**Fixed.** No release had it.

**Found by** an independent tester, a model, by calculation. No flood was run.

**How it showed.** With three machines and 48 shards, a worker refuses uploads while its disk has about 1.4 times as much free as the gateway keeps free. So on a shared disk without room for the whole week, uploads would be refused while boards over a day old remained.

**Cause.** [Bug 870](bug-870-a-weekend-loses-tips.md) removed old boards only to keep the gateway's own reserves.

**Fix.** A gateway also keeps a worker's reserve free, up to half of its disk.

**Test.** `config.TestOldBoardsGoBeforeAWorkerOnTheSameDiskWarns`.

**Cost.** A gateway cannot tell whether it shares its disk, so each needs that room to keep the whole week. `doctor` and `operator size` count it.
