# Bug 64: a leader that could not send large packets stopped the ledger for 15 s

**Found by** the independent review of lasting faults and procedures at commit 4cd39cd.

**How it showed.** The leader's machine began to lose packets of over 1,400 bytes. No record was logged for 15 s, and with a period of 10 s two rounds aborted.

**Cause.** Raft's heartbeats, the pings and the probe for a quorum are all small, so they passed. Nothing checked that writes were committed.

**Fix.** The leader watches its own commit index. If it has had uncommitted entries for 3 s without progress, while a majority of the others answer its heartbeats, it asks the follower with the longest log to stand for election.
That follower refuses if its own disk is too slow for one. An election is always safe in Raft, so no rule of safety changed.

**What was rejected.** Stopping the leader's etcd. If another of three replicas is down, a replica that has stopped cannot rejoin, and a passing fault would become a lasting stall. Raft's own transfer of the lead does not work either, because it first sends the missing entries.

**Test.** `ledger.TestTheLedgerSoonReplacesALeaderWhoseWritesDoNotArrive`, with three and five replicas.

**Cost.** The fault still stops writes for a little over 3 s. An idle ledger writes nothing more than before.

**A review** also lost the large packets towards the leader, and in both directions, with three replicas and with five, of which another was dead or had the same fault. No write took more than 3.1 s.
