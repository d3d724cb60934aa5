# Bug 158: replies expired while their clients waited for a handshake

**Found by** a developer, who followed a reviewer's question about [bug 33](bug-33-overload.md).

**This bug is fixed only in part.** The last section says what is still open.

**How it showed.** Three gateways served 14,000 clients, 70% of them over TLS, with two thirds of the processor time that they need. Every connection was reset at the deadline of the overload's first round.
The clients dialed at once and never stopped, but 777 of them were told *expired*, and 391 of those had seen Accepted.

**Cause.** A busy gateway gives handshakes a quarter of its time, so some clients waited for over 25 periods. Meanwhile the gateways took other clients' onions in every round, and replies expire after 24 such rounds.
Only a gateway that is over 16 times too slow stops taking onions.

**Fix.** A commit [does not count](bug-82-replies-lost-while-both-workers-are-down.md#workers-that-only-the-replicas-reach) towards the expiry of replies whose workers no gateway reports as reached.
A gateway now reports every worker as *unknown* for two periods after it has, while busy, kept a connection waiting for its handshake, or found that one had been given up (`withheld` in `gateway/overload.go`).
So the replies are kept while that is true of every gateway. Busy gateways could already send that value, so no format changes. Nothing in it depends on who talks.

These are all the runs with real processes. The test for them is not in the repository. It is `bench`'s `overloadRun`, with one phase that has `churn = {storm = 1.0, storm_at = 0.0, how = "reset"}`.

| code | the gateways get | result |
|---|---|---|
| before | 1/2, for 36 rounds; 16,000 clients, half of them over TLS | 200 accepted onions had no reply at the end. None had expired yet, since 14 rounds were empty. |
| before | 2/3, for 44 rounds; as above | **777 uploaders were told *expired*.** |
| with the fix | the same | Every uploader had its outcome, the last after 36 periods. |

**Tests.** `gateway.TestAGatewayWithTooFewHandshakesMakesNoCommitCount` fails without the fix. `replica.TestACommitCountsOnlyIfSomeGatewayHasHandshakesToGive` guards what the replicas make of such reports.

**Cost.** In an overload, up to 24 more rounds' replies are on the workers' disks, which `doctor` already allows for. No client is turned away that would have been let in.
A flood of handshakes can cause that only if every gateway is too slow for its quota.

**The tester of this fix found** a regression, on real processes. A stranger who dialed busy gateways had every round paused, until the pauses ran out. The two workers of a later round were then down, and 3 to 6 connected lines were told *expired*.
Busy gateways alone now skip at most 24 commits for a round (`awaitsBusyGateways`), so each round is kept for 48, and half of the room stays free for an outage. `replica.TestBusyGatewaysLeaveRoomForAnOutageOfWorkers` fails without that limit.
The cost is that an overload's first rounds are kept for 48 commits, and no longer for a day, while its later rounds are kept for 48 in place of 24. The same limit applies if a table is cut off from gateways that are all too busy to say so, and commits that were skipped for an outage count towards it.
The table's run above was not repeated with this limit; its longest wait was 36 periods.

The tester of the limit found that one busy gateway was enough to apply it to a table that was cut off, and 2 lines were told *expired*. It no longer applies if any gateway is known to have a broken link to the worker (`replica.TestABusyGatewayDoesNotHideAnothersBrokenLink`).

A first attempt let rounds whose workers were down take the pauses of others. It failed on real processes, because the older rounds had tables on the same two workers.

**Rejected.** Taking no onions while connections wait would need no disk, and would last for ever. But anyone could then close a gateway that is only a little too slow, by dialing it.

## What is still open

If every gateway stays short of handshakes, a client that gets none for 48 rounds that take onions is still told *expired*.
So is one whose reply is cut off for as long from gateways that are all too busy to say so, and no test shows that case. By reading, a gateway that is cut off from all workers, while the others are busy, lifts the limit for every round, so the pauses could still run out.
One gateway that has time for its handshakes also makes commits count, and the clients must then find it.

`gateway.TestBugAGatewayWithTooFewHandshakesTakesNoOnionOnceNoMoreRepliesCanBeKept` is the expected failure. It shows that such a gateway still takes onions when no more replies can be kept. We have not run that case with real processes.
The only fix that we know is to stop taking onions then, which lets a flood that lasts for so long keep every client out.
