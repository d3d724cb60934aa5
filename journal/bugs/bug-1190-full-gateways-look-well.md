# Bug 1190: `status` exited with 0 while every gateway's disk was full

**Fixed.**

**Found by** an independent tester, a model, on real processes.

**How it showed.** 24 of 26 clients were left out of every round. `status` said *degraded*, and named no full disk. The alert did fire.

**Cause.** `status` counted a gateway with a full disk as able to take clients. A gateway whose writes failed did not say that its disk was full.

**Fix.** It now says so, and `status` calls a position stalled if no other gateway works.

**Test.** `status.TestGatewaysWhoseDisksAreAllFullTakeNobody`.

**Cost.** None.
