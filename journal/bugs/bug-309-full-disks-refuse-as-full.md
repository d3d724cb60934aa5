# Bug 309: full disks make gateways refuse uploads as *full*

**Fixed.** Full disks must still refuse uploads, but they say *busy*, and the refusals end with the fault.

**Found by** the audit's plans `rough` and `rough3`, in [runs 130 and 131](../audit-runs.md#the-whole-check-at-13d2d771).

**How it showed.** While all of position 1's workers had full disks, and for a round afterwards, uploads were refused as *full*. P37 allows that only in a flood.

**Cause.** A round's intake record says that the disks are full, and each gateway then takes only one upload. The record is written once, before the round opens, so the refusals outlast the fault by a round.

**Fix.** While such a round is open, the replicas keep asking its workers. Once all of them have room, the replicas say so in their answers to the gateways' polls, and the gateways admit uploads again. That takes about P/20.

Those refusals now have the status *busy*, on which every client acts as on *full*. *Full* told operators of a flood, raised DeaddropNetworkFull, and advised more capacity. We rejected a new status, which clients of earlier releases would not understand.

**Why uploads still stay out.** While no two disks have room, the position can only refuse an upload, accept one that it cannot store, or delete replies early. The last two lose confirmed data, so it must refuse.
If only some of a round's workers get room, its refusals go on, since its logs are fixed. The next intake record leaves the full ones out if they are a minority.

**Tests.** `sim.TestRefusalsEndWithinTheRoundInWhichTheDisksGetRoom` fails without the fix. `TestFullDisksRefuseNobodyAsFull`, in `sim` and `gateway`, was an expected failure, and passes with its demands unchanged. `sim.TestFullDisksRefuseUploadsUntilOldRoundsHaveLapsed` shows that nothing is deleted early, and that the position recovers.

**Cost.** While the disks are full, each replica has those workers make a small test write up to 30 times a period. A poll's answer has one more optional field.
