# Bug 382: lapsed files were reported as lost

**Found by** an independent test of the servers under disk faults, on real processes.

**How it showed.** One replica's disk hung while old rounds lapsed. Twelve restarts of workers then logged 153 files as lost, and `deaddrop_lost_files` reached 32. Nothing was lost. The second release does the same.

**Cause.** Before it reports a loss, a worker asks whether the ledger still has the round. It took the first answer, which could come from the replica whose view had stopped.

**Fix.** It waits until a majority of the replicas have served the record, or one has said that it is deleted.

**Tests.** `entry.TestAFileThatOnlyALaggingReplicaRemembersIsNotLost`.

**Cost.** While no majority answers, each lost file is reported a third of a period later. It is then reported on the word of those that did answer, so that claims do not wait through a stall.
