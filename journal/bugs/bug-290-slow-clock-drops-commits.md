# Bug 290: `ledger replace` dropped true commits on a replica with a slow clock

**Fixed.**

**Found by** an independent test with wrong clocks, on real processes, at commit 43d5925c.

**How it showed.** Two of three replicas lost their disks, and the third's clock was 30 s slow. After `ledger replace`, 224 of 400 replies of committed rounds were *expired*.

**Cause.** A commit of a round that has not closed must be forged, so the command left those out. It judged that by its own machine's clock, and then deleted the only database that had them.

**Fix.** Each replica saves all its commits, with the round that its clock shows. The import, which hears from every replica anyway, cuts at the latest of those rounds, ignoring the replicas that were named as stolen. Repeating the command does not raise a replica's round.

**The second fix.** If every trusted replica's clock was slow, the last commits were still dropped. No disk tells them from forged ones, but the operator can.
So the command now changes nothing if the folder has a commit of a round that its clock calls open or later. It asks for the clock to be set, or for `--clock-is-right`, which drops that commit as before.
A replica that joins a new ledger without having been given the command makes the same check, and exits with the same advice.

**Tests.** `ledger.TestOneSlowClockDropsNoCommitAtAReplacement`, `TestSlowClocksAreNoticedBeforeAReplacement` and `TestAReplicaThatWasNotToldDropsNoCommitUnderASlowClock`. `e2e.TestANewLedgerLearnsFromTheWorkersWhatNoReplicaKnows` runs the command.

**Cost.** The file `evidence1` has one more optional field. Upgrade all of a position's replicas before replacing its ledger, because an earlier release that leads the import does not make the cut.

**Verdict.** An independent tester, a model, ran the command on real processes after all the clocks had been set back. It refused until `--clock-is-right` was given, which the remedy for fast clocks therefore needs too, and the dropped rounds then showed [bug 1240](bug-1240-aborted-after-the-clocks-are-set-back.md). A replica that was not given the command was tried only by its test.
