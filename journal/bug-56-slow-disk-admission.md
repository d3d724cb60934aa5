# Bug 56: one slow disk kept a healthy replica out, and its attempts stalled the ledger

**Found by** the independent review of the servers at commit 4cd39cd.

**How it showed.** One of three replicas took 1.5 s for each sync. Another restarted, with its disk as it had left it, and had not rejoined after a minute. With syncs of 3 s, its attempts also stopped all writes.

**Cause.** Every admission forced an election, so that the leader would forget how much of the log the replica had acknowledged. With three replicas the only possible successor was the slow one, and the guard against slow disks measured only the leader.

**Fix.** The replica says where its log ends. The leader still commits a write without it, which is what makes a forgotten vote or record harmless. It then skips the election if that log is a prefix of its own, and has all that the replica has acknowledged in this term.
Where an election is needed, the leader measures the successor's disk too, and refuses rather than stall a ledger that works.

**Why that is safe.** The election protected against a heartbeat that tells the replica to commit entries which it no longer has. A heartbeat never goes beyond what the replica has acknowledged.
An acknowledgement from before the restart may still be on its way. Because the log is a prefix of the leader's, the worst that this can do is to stop the replica's etcd, and the next admission then holds an election. It cannot commit a wrong entry.

**A review found** that this argument left out votes. The election had also moved the replica to a term in which it could not have voted. Without it, a replica with an old disk could vote a second time in the leader's term, if a losing candidate's request was delayed.
With five replicas that can make two leaders of one term. An admitted replica now spends its vote in that term on itself, before it hears any peer (`TestAnAdmittedReplicaCannotVoteTwiceInATerm`).
A forgotten vote in a later term is harmless as before, because that candidate lacks the write of the admission.

**A second review** delivered such a late acknowledgement to real processes, 16 times. The replica exited 13 times, rejoined each time, and had every record.
It also found that [a cold start could repeat a term](bug-76-a-term-led-twice.md), which the test for a prefix assumes never happens.

**What was rejected.** Skipping the election whenever the leader has heard nothing from the replica in its term. The log may then have forked, and a late acknowledgement could make the replica commit its own version.

**Tests.** `TestAReplicaRejoinsWhileAnotherHasASlowDisk`, `TestOnlyADiskThatHasForgottenCostsAnElection` and `TestAnEmptyDiskForcesNoElectionBesideASlowOne`, in `ledger`.

**Cost.** The ledger reads two more of etcd's private fields, and refuses to start if an upgrade moves them. An admission costs one more sync at one replica.

**What remains.** A replica with an old or empty disk still needs an election, and so does one that missed a change of leader and more of the log than the leader still has. Beside a disk that needs over 1.2 s for a sync, such a replica of three waits, while the other two go on.
Raft has no way to reset a follower's progress within a term, short of a change of membership.

**This bug is open in part, and its test fails now and then.** `TestAReplicaRejoinsWhileAnotherHasASlowDisk` failed once in CI. With many copies running at once, it then failed 7 times in 48 at commit dc5f75b, and 3 times in 24 at 54ed50d.
About half of the runs need more than two attempts at admission, and the logs of slow runs show changes of leader. By reading, while the third replica is down, one sync of 1.5 s keeps the slow follower from answering heartbeats for longer than the election timeout of 1 s.
The leader then steps down, and an election that needs the slow disk's vote can take tens of seconds. No record is lost.

Raising the admission's timeout from 10 s to 30 s made it worse, with 16 failures in 48, so we did not keep that. A fix must probably keep a leader in place, or lengthen the election timeout, while a disk that it needs is known to be slow.
The test is unchanged. It is not marked as an expected failure, because it usually passes.
