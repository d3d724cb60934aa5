# Bug 309: full disks make gateways refuse uploads as *full*

**Open.**

**Found by** the audit's plans `rough` and `rough3`, in [runs 130 and 131](../audit-runs.md#the-whole-check-at-13d2d771).

**How it showed.** While all of position 1's workers had full disks, and for a round afterwards, uploads were refused as *full*. P37 allows that only in a flood.

**Cause.** A round's intake record says that the disks are full, and each gateway then takes only one upload. The record is written once, before the round opens, so the refusals outlast the fault by a round.

**Why it is open.** While no two disks have room, the position can only refuse an upload, accept one that it cannot store, or delete replies early. The last two lose confirmed data, so it must refuse.
The round of refusals after room has been made could be avoided. No fix for that has been tried.

**Tests.** `sim.TestBugFullDisksRefuseNobodyAsFull` is expected to fail. `sim.TestFullDisksRefuseUploadsUntilOldRoundsHaveLapsed` shows that nothing is deleted early, and that the position recovers.
