# Bug 109: `status` did not show that a gateway reached no worker, or stored no board

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A gateway reached the replicas and no worker. Its TLS clients lost two or three rounds each time that they moved to it, and `status` said that all was well.
It said the same when the gateways' disks took no boards.

**Cause.** The state that a gateway tells its clients depended only on the replicas. A gateway serves no report to its operator, so `status` sees only what a client would.
The fix of [bug 108](bug-108-ready-without-disk-or-workers.md) changed only the gateway's own `/readyz` and metrics.

**Fix.** A gateway pings one worker four times in a period, and all of them if that one is silent (`relay/workers.go`). It is cut off if no worker has answered three times in a row, and a round's intake logs were assigned meanwhile,
which shows that workers answer the replicas. Failures do not count while the gateway is overloaded or has no ledger. So an overload, or an outage of all workers, moves no client.
A gateway that is cut off is not ready, and answers Polls and Uploads with Waiting, *cut off*, which clients already obey. It still tries to submit the uploads. A gateway that has just started is not ready until a worker has answered.

`status` now reads the answer to its Poll. It also asks for a future board, to which a gateway answers *cut off* from a failed write until it has stored a board whole.
Saying these things in the greeting would have been simpler, but would have turned away the readers of boards that the gateway has.

**Tests.** `e2e.TestStatusNamesAGatewayThatReachesNoWorker`, `gateway.TestAGatewayThatReachesNoWorkerSendsItsClientsAway`, `gateway.TestAGatewayThatCannotStoreBoardsSaysSo` and
`survey.TestAGatewayThatSaysThatItCannotWorkIsNotReady`. `gateway.TestAGatewayKeepsItsClientsWhileAllWorkersAreDown` guards against a false alarm.

**Cost.** Four pings a period from each gateway. No field, metric or frame was added, and none of the new answers depends on who talks.
A gateway needs up to about a period and a half to find that it is cut off.
Uploads that a gateway loses while it reaches no worker are not counted as left out, since it cannot learn their outcome.

## A gateway that reaches only some workers

Such a gateway kept its clients, and `status` said that all was well. Gateways now tell the replicas in each round which workers they reach ([bug 82](bug-82-replies-lost-while-both-workers-are-down.md#workers-that-only-the-replicas-reach)).
A replica's report lists the links that have failed twice in a row while the worker answered that replica, and `status` names them. That takes up to three periods, and adds the field `broken_links`.

The gateway stays ready and keeps its clients, because its uploads go to the other logs, and its clients claim elsewhere what it cannot fetch. If it did not, one wrong rule at one worker would take every gateway out of service.

**Test.** `e2e.TestStatusNamesAGatewayThatMissesOneWorker`.
