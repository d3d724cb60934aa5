# Bug 192: a cold start forgot a commit

**Found by** two independent tests of the servers, on real processes, at commit 0695a79b.

**How it showed.** A round committed on a bare majority of the replicas. One of those then lost its disk with its zone, and another came back with an old one, which the fault model allows. The replicas started by themselves and closed the round.
One gateway told all 32 clients *aborted*, with a signature, while another gave them their replies. That happened with three replicas, with five in three zones, and with five in five zones while the one that had the commit was slow to start.

**Cause.** `coldStart` asked only for a majority of valid disks, and limited the silent replicas apart from that. But a record is lost whenever the silent, the empty and the old disks are a majority together.
The model did not show it, because it charged empty and old disks to one budget.

**Fix.** One disk may always be old, so a cold start needs valid disks at three of three or four of five. A bare majority needs `ledger resume`, which now works with three replicas too. A replica reports which command it waits for, and `status` says so.

**What was rejected.**

- Applying the rule only while a replica is silent misses two empty disks of five, and one of three.
- A disk that is seen to be damaged could count as the fault model's one old or damaged disk, so that two of three would start by themselves. But a lost zone's disk may also come back as damaged.
- A file that kept an emptied disk from counting until its log had caught up was built, and removed again. The model found no history that needs it, because a replica begins a new log only after a majority has committed a write without it.

**Tests.** `ledger.TestTheRulesLoseNoRecord` now has separate budgets, and failed under the old rule for all three layouts.
`TestAColdStartCountsTheDisksThatCanRemember`, `TestALostZoneAndAnOldDiskDoNotAbortACommittedRound`, `TestFourWithAnEmptyDiskWaitForTheFifth` and `TestTheOperatorEndsTheStallAfterALostZone` are new.
`e2e.TestRepliesOutlastALostZoneAndAPowerCut` does what `status` says with three and five replicas, and then gets its reply and its board.
Several older tests demanded an automatic start from a bare majority of valid disks, which no replica can tell from this bug. They now give the operator's word at that point, and check the same records. The random faults give it only in an episode whose forgetful disks were all emptied.

**Cost.** Availability: where no majority runs and only a bare majority have their data, the position waits for an operator. With three replicas that includes a power cut beside one empty or damaged disk, and giving a dead replica a new machine during a stall.
If an old disk did hold the last copy of a commit, no rule can bring it back, and `ledger replace` makes its round *expired*. No stored format changes, and a health report gains one optional field. Replicas can be upgraded one at a time, and the rule holds once all are.
