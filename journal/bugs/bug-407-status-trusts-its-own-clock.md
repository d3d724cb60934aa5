# Bug 407: `status` called a position stalled if its own machine's clock was wrong

**Found by** an independent test of the operators' tools, at commit 56c41323.

**How it showed.** With that clock a minute slow, `status` exited with 1 and said that no gateway works, while every client got into every round. The second release said *degraded*. The fix of bug 336 made it worse.

**Cause.** `status` asked each gateway for the keys of the round that was open by its own clock.

**Fix.** If a gateway gives no keys, the survey asks the replicas for the time, and greets the gateway again with each answer until it does. `status` also names its own clock if that puts it in another round than most replicas, by over a second. `doctor` measures smaller errors.

**Tests.** `survey.TestAGatewayIsNotBlamedForTheCallersClockOrLink`, `survey.TestAClockIsWrongOnlyByWhatNoDelayExplains` and `status.TestThisMachinesClockIsNamedIfMostReplicasDisagreeWithIt`.

**Cost.** Each gateway that lacks keys costs one poll of each replica, and as many greetings.
