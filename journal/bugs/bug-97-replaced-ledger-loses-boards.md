# Bug 97: replacing a ledger destroyed boards whose knocks were confirmed

**Found by** a tester of the operator's tools.

**Open in part. [An import](../importing-commits.md) has replaced the mechanism on this page.** Of the two cases under "What remains", the first is fixed, and the second is open. `ledger.TestBugACommitThatAThiefHasLoggedIsNotImported` is expected to fail.

**How it showed.** An operator stopped position 1's replicas within a second of a commit, and ran `ledger replace`, as the guide demands for an upgrade and after a theft. That round's sources had been told *posted*.
Every gateway then said that the board was no longer kept, although both copies of each page were on the workers' disks. The replies that had not been claimed were lost too.

**Cause.** Only a round's commit record says which workers store its pages and replies, and a replica needs it to sign the board's summary. `ledger replace` discarded the records even of an intact ledger.

**Fix.** A replica now saves the commit records in a file before it discards a ledger, and the new ledger answers from that file (`ledger/inherited.go`). The replicas' files differ, so one that lacks a round asks the others.
The list of commits includes the last 25 with onions, so their replies are kept as usual. Records for rounds that have not closed are left out, because only a thief can have written them.
The command refuses to run beside a running replica. It also reads a ledger of format 3, whose keys and values are the present ones.

**Tests.** `e2e.TestReplacingTheLedgerKeepsBoardsAndReplies`, `ledger.TestAReplacedLedgersCommitsAreKept` and `ledger.TestTheOnlyCopyOfAnEarlierCommitIsWaitedFor`.

**Cost.** Each replica has one more file, with up to a day of commit records, and there is one more request between replicas. A new ledger does not begin until the replicas have copied each other's files ([bug 153](bug-153-replies-expire-while-a-replica-is-awaited.md)).

**A first version fell short.** It read only the database, which etcd writes every 0.1 s, so replicas that were killed could lack a commit that they had served. The log cannot stand in, since its last entries may not be committed.
A replica now also copies each commit record to one of eight small files before it serves it (`ledger.TestACommitThatIsOnlyInTheLogsOutlastsAReplacement`). At first those were not synced, so a power cut could still lose the last commit.
Now they are (`ledger.TestACommitOutlastsAPowerCutAndAReplacement`, which models the power cut). That adds one sync to the time between each commit and its replies.
An earlier round that did not commit is still called *expired*.

**The fix trusted a thief's files.** A tester left a changed copy of the database in a stray folder of one replica, and then followed the recovery from a theft. The new ledger took its records, and called a committed round *aborted*.
Now only records of commits are kept, so no earlier round can be called aborted. They come only from the data folder that the replica runs on, which it compares with the others' when it joins.
A replica that starts also drops any other record of the running ledger's rounds from its files (`ledger.TestWhatAThiefLeavesInAReplicasFolderIsNotInherited`). The guide now says to delete a stolen replica's ledger folder just before the command.

**The saved commits were never copied.** The same tester emptied each replica's disk in turn after a replacement, which lost the earlier boards and replies. A replica that joins now fetches and stores the others' saved commits.
It is ready once it has tried them all and has those of a majority, and it keeps trying the rest. If another lacks some of its own, it first waits up to 5 s for that one to copy them (`ledger.TestInheritedCommitsOutlastEmptyDisks`).
The cost is that, for a day after a replacement, each restart reads a day of commit records from every other replica, and a silent one delays readiness by 2 s.

**A thief's folder could still overrule the others.** If the stolen replica's folder was not deleted, a commit forged in it was kept, even for a round that clients had been told aborted. It could also take the place of a true commit on that replica.
A replica now also saves which rounds its old ledger had closed without a commit, if the database matches its tally. At its first start in a new ledger it compares what it has inherited with the others (`ledger/inherited_check.go`).
It drops each commit that a majority contradict, by an abort or by a different record. Until the replicas that it has not heard are too few to make such a majority, it answers nothing about earlier rounds, and nobody copies from it.

That is safe because a closed round never commits and a record never changes, so an honest replica never contradicts a true commit, and every majority includes one. A replica that only lacks a record, because it lagged or lost its disk, contradicts nothing.
Without a thief, the check therefore needs only the majority that the ledger needs anyway. Only a majority that was rolled back together, and ran on, can contradict a true commit, and it has then called that round aborted already.
The tests are `ledger.TestCommitsThatTheOtherReplicasContradictAreNotInherited`, `ledger.TestAContradictedCommitWaitsForTheThirdReplica`, `ledger.TestOnlyASoundDatabaseShowsAborts` and `ledger.TestOnlyAMajorityOutvotesAnInheritedCommit`.

The cost is one more file, `evidence1`, and one more request between replicas, which an earlier release refuses. So upgrade all of a position's replicas together in the day after a replacement. The first start after a replacement is ready about 0.5 s later.
If two replicas contradict each other while the third is down, they answer nothing about earlier rounds until it is back. Only the last 1,024 runs of aborted rounds are kept.

**What remains.** A forged commit is still kept for up to a day in two cases, and that round's clients and readers may then get a wrong answer.

1. The stolen replica's folder was not deleted, and no majority can contradict the record. Either the old ledger had not closed that round, or the other replicas no longer know how it ended. `ledger.TestBugACommitThatAThiefForgedIsNotInherited` shows this, as an expected failure.
2. The thief sent the record to the other replicas before it was revoked.

**Why no comparison can fix those.** In the first case, one replica has a commit that the others know nothing of. The disks are the same if the commit is true, one replica lagged, and the other has an old disk, which is within what we promise.
Dropping such a record would lose boards whose knocks were confirmed. In the second case the record is on every disk, exactly as a true one is, and the old ledger has already served it.

The workers' data cannot decide either. Workers store a round's replies before it commits, so they have them for a round that then failed to commit, and they have none for an empty or old one that did.
Signatures of a majority on each commit would end the first case, at the price of another exchange before every round's replies. They would not end the second, because Raft trusts every member, and tolerating one that lies takes four replicas and another protocol.

**An attempt that failed.** We let a replica that has commits of its own contradict any that it lacks. The forged commit was then dropped, and the expected failure passed.
But so was a true commit, when one replica had lagged and another had an old disk. `ledger.TestATrueCommitThatLooksForgedIsInherited` plays that history, and any other attempt must pass it too. We undid the change, because it loses data without any thief.

**Other witnesses were considered, and not built.**

- *The other positions* have passed a round's replies back before position 1 commits it, so they cannot know whether it did. Both may also be corrupt.
- *Gateways and workers* hear of a commit from a single replica, so the thief can have told them too. They keep the list only in memory, and so their silence after a restart proves nothing.
- *The replica's key* could mark a folder as one that has run since the replica was last enrolled, and a commit in an unmarked folder could need a second holder. That is nearly what the guide's deletion does.
  But a replica is also enrolled again when nothing was stolen, and if it then has the only intact disk, every board and reply would be lost. Only the operator knows which is the case.

**Rejected.** The command could refuse until the gateways have copied every board. That saves no replies, and cannot be satisfied when the old ledger no longer starts.
