# Bug 880: gateways that lose their disks in turn lose the boards that the workers no longer have

**Open.** No fix has been tried.

**Found by** an independent tester, a model, on real processes.

**How it shows.** The `retention` was 20 s. Each of two gateways came back with an empty disk, the second only after the first was ready, and `status` said *well*. A desk that had been off then got one of four tips in one run, and none in another. Their source had been told that they were kept for a day. With one empty disk the desk got them all.
With the default `retention`, the same loses the boards that are over a day old. So does moving to new gateways within a week.

**Cause.** A gateway copies boards only from the workers. Since [bug 870](bug-870-a-weekend-loses-tips.md) it keeps them for longer than those do, and nothing repairs that part.

**What a fix needs.** A gateway must fetch such boards from the others, as a reader does. Their signed summaries make that safe.

**Until then,** keep the default `retention`, carry a gateway's data folder to its new machine, or leave a week between two replacements.

**Test.** `gateway.TestBugAGatewayWithAnEmptyDiskRecoversTheWeeksBoards` is an expected failure.
