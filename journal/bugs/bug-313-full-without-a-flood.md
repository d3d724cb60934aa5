# Bug 313: uploads are refused as *full* without a flood

**Open in part.**

**Found by** [the audit](../audit-runs.md#the-whole-check-at-13d2d771), a [reading of the gateway](../batched-gateway.md), and an independent stress test of commit 0695a79b.

**How it showed.** Honest clients were told *full*, against P37.

**Causes.**

1. Late intake logs made clients repeat their uploads at several gateways, and each copy used up a place in a quota.
2. While the workers' disks are full, a gateway admits one onion a round. The intake record says so 7/6 periods before the deadline and is written once, so the refusal outlasts the fault by a round.
3. The quotas are fixed by the edition, so the gateways that are left have too little room once most have failed.

**Fix.** The fixes of [bug 311](bug-311-narrow-links-collapse-position-1.md) reduce the first cause. Its 1,302 refusals at 16 Mbit/s became none, and there were none at 10. At 5 Mbit/s 14 remained, where most logs confirmed nothing at all.

No fix was attempted for the other two. Full disks must refuse, since the only other way is to delete replies that were confirmed. To keep P37 they need a status of their own, which changes the wire format. To end the refusal sooner, the reassignment record could withdraw the intake record's word.
For the third cause, the replicas could allot the quotas in each intake record. Their sum must not grow, because it bounds the workers' memory.

**Tests.** `gateway.TestBugFullDisksRefuseNobodyAsFull` and `TestBugTheLastGatewayOfSixRefusesNobodyAsFull` are expected failures.

**Cost.** None beyond that of bug 311.
