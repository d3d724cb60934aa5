# Bug 76: a replica with an old disk could lead one term twice, and a record changed

**Found by** the developer who reviewed the ledger's fixes a second time.

**How it showed.** A replica won an election and logged a proposal that reached nobody. All the replicas stopped, and it came back with a disk from before the election. It won the same term again, and another value was committed for that record.
After a second cold start, with a disk from just after the first election, its uncommitted value replaced the committed one. Only one machine ever had an old disk.

**Cause.** Raft takes two logs for equal up to an entry if they have the same term at that index, which needs each term to be led only once. A voter grants its vote again to the same candidate.
An admission moves a replica past every term that has had a leader. A cold start compared only the logs, and did not.

**Fix.** Each replica also reports the latest term on its disk. The replicas that begin a cold start enter the latest of those terms first, so the next election is for a later one.
A term that had a leader is on a majority of the disks, and only a minority forgets.

**Test.** `ledger.TestAColdStartLetsNoReplicaLeadATermTwice`.

**Cost.** One more number in the replicas' status, and at most one more sync at each replica in a cold start.
