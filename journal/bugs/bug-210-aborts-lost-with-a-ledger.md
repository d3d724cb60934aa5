# Bug 210: after a ledger was replaced, its aborted rounds were called expired

**Open in part.**

**Found by** a review of the promises' verdicts against [the fault runs](../roster-review.md#fault-runs), at commit 0695a79b.

**How it showed.** After `ledger replace`, every earlier round without a commit was *expired*, against P18. In one run that affected 542 onions, all of a round that was open at the replacement.
On real processes, with two disks of three lost, eight clients that had been told *aborted* were then told *expired*. With the fix they are told *aborted* again.

**Cause.** A new ledger imported only commits.

**Fix.** `ledger replace` also saves which rounds the replica's database shows to be closed without a commit, if that database matches its tally. The new ledger imports them as the spans of [bug 209](bug-209-abort-expires-with-the-retention.md), and keeps them for at least a day after its own start.
One database is enough, because closing a round is final. A round is left out if any replica has a commit for it, or if another database has closed it and does not show its abort.

**What was rejected.** Asking for a majority of the replicas would import nothing in the usual case, in which most disks are lost.

**The second fix.** A new ledger also [asks the workers](../third-copies-and-witnesses.md#open-rounds) from which round on they have stored no replies. No round commits before workers in two zones have, so a round is imported as aborted if all the workers that cannot deny it are in one zone.

**What remains, and why.**

- A round that no surviving database has closed stays *expired* if workers in two zones have stored it, have restarted since, or are silent. A majority could have committed it without the survivors, and then lost their disks. The surviving disks are the same in both histories, so *aborted* would be false in one. Reading the logs of three intact disks does not help either, because `ledger replace` is also the remedy when those may have been restored from copies.
- After `--stolen`, no abort is imported. The thief could have deleted a commit through Raft, which looks like an abort on every disk.
- Only the latest 1,024 stalls are imported.

**Tests.** `ledger.TestAbortsOutlastAReplacement`, `TestAnyDoubtKeepsAnAbortFromBeingImported` and `TestTheEvidenceFitsOneAnswer`. For the second fix, `TestARoundThatALostLedgerLeftOpenIsCalledAborted`, `TestWitnessesNeverDenyACommit` and `e2e.TestANewLedgerLearnsFromTheWorkersWhatNoReplicaKnows`.
`ledger.TestBugAnOpenRoundIsCalledAbortedAfterTheWorkersRestart` is expected to fail.

**Cost.** The file `evidence1` has one more optional field. If the only surviving folder was tampered with and nobody noticed, it can now make a round whose commit is gone *aborted*, just as it could already forge a commit.

**Verdict.** An independent tester, a model, replaced the ledger on real processes while the workers ran. The round that was being mixed was *expired*, and the later ones *aborted*. With the workers of 358ee502, after their restart, or with `--stolen`, all were *expired*. After fast clocks had been set, committed rounds were called *aborted*, which is [bug 1240](bug-1240-aborted-after-the-clocks-are-set-back.md) and is fixed.
