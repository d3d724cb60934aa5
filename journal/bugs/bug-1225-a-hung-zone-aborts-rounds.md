# Bug 1225: hung disks in one zone aborted two rounds

**Fixed.** An independent tester, a model, found it.

**How it showed.** Position 1 had 18 machines in three zones and a capacity of 2,500,000, as `operator size` advises for 2,000,000 clients. Only 24 clients ran. When every sync of one zone's workers began to hang, that round and the next aborted.

**Cause.** A worker with a hung disk answers pings, so asking its backup is a guess. The budget allowed one guess for up to 19 workers, and then one more in each estimated time of a full shard's backup, which was 4 to 6 s.
It never learned that a backup had finished, in this case within milliseconds. Six hung workers then needed more than the time to the cutoff.

**Fix.** A guess is refunded when its backup completes the request within that estimated time, while the late worker still owes its answer (`rpc/budget.go`). So the budget limits the guesses that are open, and a zone is bypassed as fast as its backups really answer.
A backup that loses, or that is slower than the estimate, earns nothing, so a full network gets as few backups as before. Nor does a silent worker's backup, because it is for the replicas to confirm a silence.

A backup that had waited for the budget could also be called late just after it was asked, and then used up the next guess. Its time now begins when it is asked.

**An option that we rejected.** Reckoning the cost by the round's real size would have cured only a nearly empty network.

**An attempt that failed.** Refunding the guesses against silent workers too broke `TestOnlyAConfirmedSilenceMovesMuchWork`: a caller with a bad link of its own moved a third of the work.

**Tests.** `rpc.TestAHungZoneIsBypassedAsFastAsItsBackupsAnswer` tries 3 to 60 nodes, with empty and full shards, and fails without the fix. `TestASlowBackupEarnsNoFurtherGuess` checks the limit.
In the tester's script, the two rounds now commit after 2.9 s. We did not try a hung zone under full load on real processes.

**Cost.** Where backups win quickly, a round may have more of them, up to the same limit of half of the workers. [Bug 1226](bug-1226-a-congested-gateway-dies.md#overloads) compares the simulator's overloads before and after.
