# Bug 55: a former leader whose disk hangs kept restarted replicas out

**Found by** the independent review of the servers at commit 4cd39cd.

**How it showed.** The leader's syncs blocked, and the other four replicas elected a new leader. A replica that then restarted never rejoined, so the position ran on a bare majority.

**Cause.** Raft cannot step down while it waits for its disk, so the old leader went on reporting that it led. A restarted replica always asked the first such peer for admission.

**Fix.** A leader reports its term too, and a replica does not ask one whose term is behind another leader's. This changes only whom a replica asks, and not what admission proves.
Believing a leader only after recent contact with a majority would also have worked, but would have made admission depend on one more timeout.

**Test.** `ledger.TestAReplicaRejoinsWhileAFormerLeadersDiskHangs`, which needs `strace`.

**Cost.** None.

**A review** restarted each of the other four replicas twice beside the hung leader, with their own disks and with empty ones. Each rejoined within 2.5 s.
