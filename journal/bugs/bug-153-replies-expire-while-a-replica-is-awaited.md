# Bug 153: the replies of a replaced ledger expired while a dead replica was awaited

**Found by** a tester of the fixes for bugs [136](bug-136-late-start-deletes-replies.md) and [150](bug-150-no-round-closes-after-a-replacement.md), on real processes.

**How it showed.** Position 1 was off for 27 rounds, most replicas lost their disks, and the operator replaced the ledger. An emptied replica died as the new ledger started.
Ten lines claimed the last committed round. They were told to wait for 24 rounds, and then *expired*, although their partners had been told *delivered*, and the workers had the tables all that time.
With five replicas, the same happened if one died later, and the other replicas and the gateways were then restarted one at a time.

**Causes.** There were two.

1. A replica gave no list of commits while it awaited another, not even of those that it knew. A gateway that had restarted so never learned that the round's replies were kept. The wait ended with the commit that made them lapse.
2. A replica remembered only in memory whose commits it had copied, so each restart began a new wait.

**Fix.** Only the absence of a commit needs every replica. While a gateway's list does not cover some old round, it asks each replica which commits it knows of (`/known`, `gateway.followKnown`), and looks up the claims for those.
It never refuses a claim on the strength of those answers, and workers cannot ask for them, so nothing is deleted on a partial list. A replica still says nothing about commits that it [has not checked](bug-97-replaced-ledger-loses-boards.md). No claim causes a call.

A replica also stores whose commits it has copied, in `evidence1`. That counts only for the same ledger, and only if the file of commits is still there and has as many as it had then.

**Tests.** `sim.TestAReplyOfAnEarlierLedgerIsServedWhileAReplicaIsAwaited` and `ledger.TestARestartBeginsNoNewWaitForAReplicaThatWasCopied`. Each fails without its part of the fix.

**Cost.** There is one new endpoint. While its list is that far behind, which also happens in a stall of over 25 periods, a gateway calls each replica up to four times in a period. A gateway that has just started may need a period or so for its first answers.
`evidence1` has a new optional field, and a replica that lacks it only waits as before. A replica writes that file a few more times when it first joins a new ledger.

**That fix fell short.** A replica could still die before any other had copied its commits, which they did in a new ledger's first seconds. Two things then went wrong unless it came back or was replaced.

1. If only that replica had a commit, nobody could find the round's replies, and they lapsed after 24 commits with onions.
2. Until those 24 commits, the rounds that the old ledger left open had no outcome, so lines and readers that go in order waited for them, and workers repaired no later round.
   A line that was owed more than four such rounds [stopped uploading too soon](bug-150-no-round-closes-after-a-replacement.md) to end the wait by itself.

The other replicas cannot tell a round that only the dead one knows from one that never committed. So a longer wait would help the first case and make the second worse, and a shorter one would do the opposite.

**The second fix** keeps a ledger from getting into that state. A ledger's first start already needs an answer from every replica. They now also check and store each other's commits at that point, before any of them starts etcd (`ledger/inherited_gather.go`).
Each says in its status when it has finished, and none starts until all have. This only delays a start, so the rules that keep the log safe are unchanged.

A replica that later loses its disk cannot copy from a dead one. So a copy from another replica now also counts for every replica which that one has copied.
The wait for a dead replica is still in the code, but it is reached only if no running replica has kept its copy, which takes the loss of files on a majority.

**Tests of the second fix.** `ledger.TestRepliesOutlastTheOnlyReplicaThatKnowsTheirCommit` and `ledger.TestADeadReplicaHoldsUpNeitherOutcomesNorRepairs` take the place of the two expected failures.
Those began a ledger beside a replica that never handed over its commits, which `ledger.TestANewLedgerDoesNotBeginWhileAReplicaIsUncopied` now shows to be impossible. In the new ones, it falls silent at the first moment at which a ledger can run.
`ledger.TestAnEmptiedReplicaDoesNotWaitForADeadOne` covers the lost disk. The older tests of the wait now reach it by deleting the copies on two of three replicas, and demand what they did before.

A review of the changed tests found that the second fix had weakened `ledger.TestARestartBeginsNoNewWaitForAReplicaThatWasCopied`. The restarted replica could now learn from another whom it had copied, so the test caught a replica that ignored its own disk in only 5 of 8 runs.
The test now drops that replica's requests for copies after the restart, and caught the same fault in 6 of 6.

On real processes, both cases above then gave all ten lines their results in the first round after they asked. With a replica killed or its disk frozen as the new ledger started, as in bug 150, lines uploaded and had their results in each of the new ledger's rounds.

**Its cost.** A new ledger's first start is later by the time that the copying takes, and by at least a few tenths of a second. A replica that dies, or cannot write to its disk, during that time stalls the position until it is back or [has a new machine](../../docs/operating.md#when-a-dead-replica-stalls-the-position).
One that died a moment earlier always did. A replica's status has one more field. An earlier release does not send it, so all of a position's replicas must be upgraded before a new ledger begins, and those that wait log that.

**Rejected.** Workers could keep an earlier ledger's tables for a day while a replica is uncopied, and repair later rounds from a partial list. Neither gives an outcome to the rounds that the old ledger left open.

The tester of the exchange of commits measured its cost once, on loopback: a new ledger started after 2.1 s with 8,640 commits, and after 16 s with 34,000.
