# Bug 337: after `ledger replace`, a dead gateway holds up readers of boards

**Open in part.** The rounds between two ledgers are now [known to have aborted](../third-copies-and-witnesses.md#open-rounds) if the workers kept running, so the replicas sign that and any gateway serves it. The rest of this page applies to the rounds that [stay unknown](bug-210-aborts-lost-with-a-ledger.md).

**Found by** an independent test of the operators' tools, on real processes, at commit 6c501405.

**How it shows.** The ledger is replaced while one gateway of three is down. For the rounds between the two ledgers, `Boards.Read` gives neither a board nor `ErrExpired`, so a program that reads in order stops there. That lasts until the gateway is back, or an edition removes it, or a day has passed.
The messenger reads out of order, so its desk got later knocks, and showed five boards as behind.

**Cause.** No replica knows what became of those rounds ([bug 210](bug-210-aborts-lost-with-a-ledger.md)), so none signs an abort or an expiry. Without that, a reader needs the word of both of the board's home gateways.

**Why it is not fixed.** The lost ledger may have committed such a round, and the dead gateway may then have the only copy of its board. A signed expiry would end the wait, and lose that board's tips if the gateway came back. We prefer the wait, and did not build that.
An operator ends it by giving the gateway a new machine with an empty data folder.

**The attempt that failed.** A reader gave up once it had tried both homes, and two gateways, one of them a home, had said that the board was gone. It then skipped boards that the other home still had, which failed `fetch.TestABoardHasExpiredOnlyIfNoGatewayThatIsAskedHasIt` and `fetch.TestAGatewayThatCannotBeReachedConfirmsNoExpiry`.
The [signed loss](bug-315-what-clients-still-believe.md) of replies would do no better. It says only that the ledger has forgotten the round, and a gateway serves a stored board without the ledger.

**Tests.** `fetch.TestBugADeadGatewayHoldsUpNoRoundOfALostLedger` is an expected failure. It shows the reader's half.

**Verdict.** An independent tester, a model, read the boards in order across seven replacements on real processes, and got every knock. All the gateways ran, so a dead one was not tried.
