# Bug 842: An outage of most of another position's workers shed clients

**Open in part.**

**Found by** an independent tester, a model.

**How it showed.** Eight of position 3's nine workers were killed for eight rounds. Position 1's share fell to 114 of 255, and lines missed five rounds after the outage had ended.

**Cause.** [Bug 465](bug-465-an-outage-sheds-clients.md) called a position up if one of its workers answered. But a worker takes only a few times its share, so rounds abort with fewer than a third, and those aborts counted as an overload.

**Fix.** A position is up only if a third of its serving workers answer. The operators' tools use the same limit.

**Tests.** `replica.TestAnOutageShedsNobody` has two more cases, which fail without the fix. `TestAnOverloadIsNotTakenForAnOutage` has one at the limit.

**Cost.** A position that is so overloaded that two thirds of its workers answer no ping for 5 s now counts as down, and its aborts shed nobody.

**What is left.** If only the workers' links between two positions are cut, every check passes and clients are shed. To the replicas that looks like [a narrow link there](bug-401-narrow-links-that-shed-nobody.md), which should shed. No fix has been tried. `replica.TestBugACutBetweenTwoPositionsWorkersShedsNobody` is an expected failure.
