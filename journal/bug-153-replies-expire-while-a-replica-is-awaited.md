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

**What remains.** A replica can still die before any other has copied its commits, which they do in a new ledger's first seconds. Two things then go wrong unless it comes back or is replaced.

1. If only that replica has a commit, nobody can find the round's replies, and they lapse after 24 commits with onions. They get no [pause](bug-82-replies-lost-while-both-workers-are-down.md), and lose any that they had,
   because the other replicas do not know of the round. `ledger.TestBugRepliesOutlastTheOnlyReplicaThatKnowsTheirCommit` shows this, as an expected failure.
2. Until those 24 commits, the rounds that the old ledger left open have no outcome, so lines and readers that go in order wait for them. Workers get no list, so they repair no later round, and gateways copy no board that is over 25 periods old.
   `ledger.TestBugAnUncopiedReplicaHoldsUpNeitherOutcomesNorRepairs` shows this, as an expected failure. A line that is owed more than four such rounds [stops uploading too soon](bug-150-no-round-closes-after-a-replacement.md) to end the wait by itself.

The other replicas cannot tell a round that only the dead one knows from one that never committed. So waiting for longer would help the first case, and make the second worse, and ending the wait sooner would do the opposite.
Two changes have not been tried. Workers could keep an earlier ledger's tables for a day while a replica is uncopied, and they could repair the new ledger's rounds from a list that is marked as partial.
