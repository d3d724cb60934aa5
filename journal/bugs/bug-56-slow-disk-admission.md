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

## The leader still stepped down

**How it showed.** `TestAReplicaRejoinsWhileAnotherHasASlowDisk` failed once in CI. With many copies running at once, it then failed 7 times in 48 at commit dc5f75b, and 3 times in 24 at 54ed50d. No record was lost.

**Cause.** We turned on etcd's own log, which showed the same steps in both failed runs of 24, and the first of them in a run that passed.

1. etcd answers heartbeats on the goroutine that syncs its log. With the third replica down, one sync of 1.5 s left the leader without an answer for a whole election timeout, and it stepped down (Raft's CheckQuorum).
2. A candidate waits 1 to 2 s, and the vote that it needed took 1.5 s, or 3 s behind the vote of the term before. One election took five terms, and its winner stepped down again a second later.
3. When the slow replica won, it handed the lead to the fast one, which needed another such election.

**Fix.** A thin layer now stands between etcd and its Raft node (`ledger/patience.go`).

- While etcd has been waiting for its disk for between 0.3 s and 10 s, the layer answers the heartbeats of the leader that Raft follows.
- An election that follows a failed one lasts 1 s longer than that one, up to 4 s more than the first. The count starts again as soon as there is a leader.

**Why that is safe.** The extra answer has no index and no context. At the leader it marks the follower as active and may make it send entries again, and nothing else. So it cannot commit an entry or confirm a read.
Raft itself requires no sync before an answer to a heartbeat. The backoff only leaves out ticks, and Raft's safety depends on no clock, since our reads use ReadIndex and no lease. The rules of admission are unchanged.

**Why failover is no slower.** A follower answers only a heartbeat that it has just received, so a leader that is dead, hung or cut off gets nothing new. The first election after a leader has its usual timeout, and so has a member that is cut off, because without a pre-vote it enters no term.

**Tests.** `TestALeaderOutlastsASlowSyncOfTheFollowerThatItNeeds` and `TestAnElectionEndsAlthoughAVoteIsSlow` each failed 6 times in 6 without the fix. `TestHeartbeatsAreAnsweredOnlyForTheLeaderAndWhileADiskIsSlow` and `TestOnlyRepeatedElectionsBackOff` check its limits.
The original test is unchanged. It passed 240 times in 240, with 24 copies at once on five cores, and no run took over 10 s.

**Cost.** After two split votes in a row, the next election begins 1 s later than before. A leader whose majority includes a disk that has hung steps down after about 11 s instead of 1 to 2 s.
That delays a healthy majority only with five replicas, if the leader is also cut off from two of them, which became [bug 142](bug-142-slow-disk-keeps-a-cut-leader.md). The ledger uses one more of etcd's private fields, and replaces another.

**What failed.** Raising the admission's timeout from 10 s to 30 s made it worse, with 16 failures in 48.
