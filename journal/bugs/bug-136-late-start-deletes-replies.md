# Bug 136: a late start of a new ledger deleted replies

**Found by** a tester of the operator's procedures, on real processes.

**How it showed.** Most of position 1's replicas lost their disks, and the operator replaced the ledger. The replicas started over 24 periods after the round given to `--from`, and the one with the intact disk was paused for 3 s.
The workers deleted all the reply tables of a committed round, whose partners had been told *delivered*. Its 30 lines got no answer, and then *expired*.

**Cause.** A replica waited for the others' [inherited commits](bug-97-replaced-ledger-loses-boards.md) only during a new ledger's first 24 round numbers, and a late start skips those at once.
It then took a silent replica for one that has nothing, and gave the workers a list without the round.

**Fix.** A replica waits until the new ledger has 24 commits with onions, which is when the earlier replies lapse anyway (at first 25, until [bug 150](bug-150-no-round-closes-after-a-replacement.md)). It no longer waits for a replica whose commits it has copied.

**Tests.** `ledger.TestALedgerThatStartsLateWaitsForTheOnlyCopyOfACommit`. `ledger.TestTheOnlyCopyOfAnEarlierCommitIsWaitedFor` demanded that the wait end after 24 closed rounds, which is this bug. It now demands that after 25 commits.

**Cost.** If a replica dies before it has been copied, the list of commits stands still until it is back or replaced, or until those 24 rounds have committed. In a network without clients, that has no limit in time.
Rounds go on meanwhile, but workers delete no reply tables and repair no later round, and one that has restarted is not ready.

**This fix fell short.** The wait was more than a delay. A gateway without the list served none of the earlier ledger's older replies until they had lapsed, and each restart of a replica began the wait again.
[Bug 153](bug-153-replies-expire-while-a-replica-is-awaited.md) has the fix for both. Since its second fix, a new ledger does not begin until every replica has been copied, so one dead replica no longer causes this wait.
