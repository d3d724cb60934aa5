# Bug 842: An outage of most of another position's workers shed clients

**Fixed.**

**Found by** an independent tester, a model.

**How it showed.** Eight of position 3's nine workers were killed for eight rounds. Position 1's share fell to 114 of 255, and lines missed five rounds after the outage had ended.

**Cause.** [Bug 465](bug-465-an-outage-sheds-clients.md) called a position up if one of its workers answered. But a worker takes only a few times its share, so rounds abort with fewer than a third, and those aborts counted as an overload.

**Fix.** A position is up only if a third of its serving workers answer. The operators' tools use the same limit.

**Tests.** `replica.TestAnOutageShedsNobody` has two more cases, which fail without the fix. `TestAnOverloadIsNotTakenForAnOutage` has one at the limit.

**Cost.** A position that is so overloaded that two thirds of its workers answer no ping for 5 s now counts as down, and its aborts shed nobody.

## A cut between two positions' workers

If only the workers' links between two positions were cut, every check passed and clients were shed. To the replicas that looked like [a narrow link there](bug-401-narrow-links-that-shed-nobody.md), which should shed.

**Fix.** Workers already test their links to the other positions, with 10 KB every 0.75 s, and a test fails after 2.5 s without an answer. A narrow link passes it, and a cut does not. A worker now counts towards its position's third only while none of those tests fails. No call or format is new.

**Tests.** `replica.TestACutBetweenTwoPositionsWorkersShedsNobody` was the expected failure. Its workers now answer with their tests' results, and it has all five directions in which workers call. `TestAnOverloadIsNotTakenForAnOutage` has a case whose tests are only overdue. `sim.TestACutBetweenWorkersDoesNotEndInAnOverload` has the real workers.

**Cost.** A link so narrow that 10 KB takes over 2.5 s for 5 s in a row counts as cut. Until a position's replicas are upgraded, they miss a cut as before.

**Verdict.** An independent tester, a model, aborted one or two rounds of 10,000 clients on real processes: by cutting position 1 from 2, or 2 from 3, and by pausing position 3, or position 2's workers. Everybody got in afterwards, in one run each, as with a779d670. It did not try a longer outage, a cut of only the workers' links, or an outage of only some workers.
