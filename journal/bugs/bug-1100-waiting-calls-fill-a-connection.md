# Bug 1100: With many shards, waiting calls kept uploads from being confirmed

**Fixed.** An independent tester, a model, found it on real processes.

**How it showed.** Four machines a position had 93 shards, which `draft` and `sign` accept. No upload was confirmed in a period's last tenth, so 8 to 14% of the clients were left out of every round. With a small flood, only 5 to 20% of the honest clients got in.

**Cause.** A connection carries 1,024 calls at once, and gave its places to whichever came first. From a round's start, a worker's calls for cells and back cells took them all, and were answered only after the deadline. The intake logs' copies waited behind them.
[Bug 312](bug-312-many-shards-block-their-workers.md) had the same cause, and its fix only limited the number of shards.

**Fix.** A kind of call, which is an endpoint and a round, takes a place only while it has fewer than are free (`multiplex/places.go`). One kind thus has at most half, and eleven greedy kinds are needed to fill a connection.
A call that waits for a place also hears the peer's heartbeats. It used to time out after five seconds, and a backup worker was then asked. No frame changes, and a server holds no more calls than before.

In the tester's script, 90.1% of the clients got in before the fix. With it all did, with the flood and without.

**Tests.** `multiplex.TestCallsThatWaitKeepNoOtherKindFromItsTurn` and `TestACallThatWaitsForAPlaceHearsHeartbeatsAndCanBeCancelled`. Both fail without the fix.
The attacker in `rpc.TestAnotherPositionsOpenCallsAreLimited` now names another round in each call, so that it still opens as many.

**Cost.** At most 512 calls of one kind are open on a connection, where 1,024 were.

**Verdict.** An independent tester, a model, read the changed test of `rpc`, and found that it still demands the same limit on open calls. Its runs of the scale model showed no cost, but it did not try 93 shards.
