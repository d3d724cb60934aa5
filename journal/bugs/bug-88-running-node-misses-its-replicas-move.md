# Bug 88: a node that was cut off while its replicas moved never came back

**Found by** the tester who tried to break the fix of [bug 63](bug-63-moved-replicas.md), on real processes.

**How it showed.** A worker was cut off, or paused, while its position moved all three replicas. Its links returned, and it went on waiting for a majority at the old addresses until it was restarted.

**Cause.** A node asked the gateways for the newest edition only until it had first heard from its replicas.

**Fix.** It asks one gateway every 10 s whenever it lacks recent answers from a majority of its replicas.

**Test.** `configsync.TestARunningNodeThatHasLostItsReplicasAsksAGateway`.

**Cost.** While a position has no majority, each of its nodes makes one handshake with a gateway every 10 s.

**A side effect.** With this fix, a revoked replica that still ran learnt from a gateway that it had been replaced, and exited, which failed `bench.TestChangeStolen`. A running replica now ignores a gateway's edition that replaces it, and waits as it did before.
