# Bug 336: with every gateway dead, nothing paged

**Found by** an independent test of the operators' tools, on real processes, at commit 6c501405.

**How it showed.** Every client missed every round. `status --once` exited with 0, and the only alert was the ticket DeaddropNodeDown.

**Cause.** Empty rounds commit, and both went by rounds.

**Fix.** `status` calls position 1 stalled if no gateway answers. The new alert DeaddropNoGateway pages after two minutes.

**Tests.** `status.TestAPositionWithoutGatewaysIsStalled`, and a case in `alerts_test.yml`.

**Cost.** The alert also fires if no gateway's metrics are collected.

**The tester of this fix found** that any gateway that answered hid the outage, even one that was drained, ahead of its edition or cut off from the replicas. Both now count only gateways in service, for which there is the metric `deaddrop_out_of_service`.
`status` also discounts one that lacks the keys of an announced round, a ticket key or a worker, and the alert one that has no majority. The tests are `status.TestADrainedGatewayDoesNotHideTheLossOfTheOthers` and `TestGatewaysThatLackAnAnnouncedRoundsKeysTakeNobody`.
