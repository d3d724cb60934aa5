# Bug 1121: a lost zone and one old disk lose commits

**Open in part.** A commit now survives if any one worker that answers has stored it.

**Found by** a fault run, by a model. Fifteen committed rounds became *expired* ([the earlier reasoning](../promises-not-kept.md#a-lost-zone-and-an-old-disk)).

**Cause.** While one of three replicas is down or lags, a commit is on two disks. A lost zone and one old disk can be both, and `ledger replace` imported only from the replicas.

**Fix.** Every worker of position 1 already reads each outcome, and now syncs a copy of it. A new ledger imports those too, unless a replica was stolen. [The design and its cost](../third-copies-and-witnesses.md).

**What remains.** The commit is still lost if no worker outside the two faulty places heard of it, or if all that did are down until the new ledger is needed.
In a position of three machines that takes a third machine which was cut off, and then the round's replies were on the same two disks. No rule avoids that while a position commits with one zone cut off.

**Tests.** `ledger.TestACommitOutlastsALostZoneAndAnOldDisk`, `TestWitnessesNeverDenyACommit` (generated histories), `TestWitnessesAreNotBelievedAgainstOthers`, `sim.TestEveryWorkerIsAWitnessOfTheCommits`, and on real processes `e2e.TestANewLedgerLearnsFromTheWorkersWhatNoReplicaKnows`.

**Cost.** Each worker syncs one small file a round. A new ledger of position 1 answers nothing until workers in two zones have answered it, and waits for a silent one until about 3.5 periods before its first deadline.

**Verdict.** An independent tester, a model, replaced the ledger on real processes after two and three lost disks, after a power cut, with `--stolen`, with the workers of 358ee502, and after two machines of three were lost. Rounds resumed each time, and every claim and board of a committed round was right. While a listed worker is dead, the new ledger waits until its first round is near, and `status` meanwhile says to bring back the replicas. A lost zone with an old disk was tried only by the tests.
