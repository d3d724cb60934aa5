# Bug 65: two of three replicas run, and the position stalls

**This bug is open.** The documents now give a safe way out, but the position does not recover by itself.

**How it shows.** One machine of three dies for good. Later a second replica restarts, with its disk intact. No round commits until the third is back.

**Cause.** A replica cannot tell whether its disk is old. It rejoins only when a majority runs without it, or when all the replicas have compared their logs, and neither is possible here.

**If the third machine dies in the same power cut, no fix exists.** The survivors see exactly what they see in `ledger.TestEmptyDiskMeetsLagging`, where one has an old disk and the other lagged, and going on would lose a record.

**If it died earlier, a fix is possible, and has not been tried.** The two running replicas could log that the third is out, and refuse its traffic until it is admitted again. Every later record would then be on both, and they could restart without it.
That changes the rules on which all of the ledger's safety rests.

**What was done.** The guide forbade the one safe way out, which is to give the dead replica a new machine during the stall. [It now describes that](../docs/operating.md#when-a-dead-replica-stalls-the-position), and says that `ledger replace` does not help.
A first test of the procedure failed, because only another operator published the edition. A replica that has restarted asks no other position until it has heard a majority of its own, so the guide says to publish it yourself.

**Tests.** `ledger.TestBugTwoOfThreeCarryOnAfterARestartWhileTheThirdIsLongDead` shows the bug, and is expected to fail. `e2e.TestANewMachineEndsTheStallThatADeadReplicaCauses` follows the guide on real processes.
