# Bug 158: replies expired while their clients waited for a handshake

**Found by** a developer, who followed a reviewer's question about [bug 33](bug-33-overload.md).

**What this page calls open was fixed later,** in 5abc838b, which [keeps every reply for a day of commits](../retention.md).

**How it showed.** Three gateways served 14,000 clients, 70% of them over TLS, with two thirds of the processor time that they need. Every connection was reset at the deadline of the overload's first round.
The clients dialed at once and never stopped, but 777 of them were told *expired*, and 391 of those had seen Accepted.

**Cause.** A busy gateway gives handshakes a quarter of its time, so some clients waited for over 25 periods. Meanwhile the gateways took other clients' onions in every round, and replies expire after 24 such rounds.
Only a gateway that is over 16 times too slow stops taking onions.

**Fix.** A commit [does not count](bug-82-replies-lost-while-both-workers-are-down.md#workers-that-only-the-replicas-reach) towards the expiry of replies whose workers no gateway reports as reached.
A gateway now withholds that report for two periods after it has, while busy, kept a connection waiting for its handshake, or found that one had been given up (`withheld` in `gateway/overload.go`).
So the replies are kept while that is true of every gateway. At first it reported every worker as *unknown*, and now it has [a value of its own](#the-limit-applied-to-the-wrong-rounds). Nothing in it depends on who talks.

These are all the runs of this case with real processes. The test for them is not in the repository. It is `bench`'s `overloadRun`, with one phase that has `churn = {storm = 1.0, storm_at = 0.0, how = "reset"}`.

| code | the gateways get | result |
|---|---|---|
| before | 1/2, for 36 rounds; 16,000 clients, half of them over TLS | 200 accepted onions had no reply at the end. None had expired yet, since 14 rounds were empty. |
| before | 2/3, for 44 rounds; as above | **777 uploaders were told *expired*.** |
| with the fix | the same | Every uploader had its outcome, the last after 36 periods. |
| with the limit below, and its correction | the same | Every uploader had its outcome, the last after 26 periods. Every round took onions. |

**Tests.** `gateway.TestAGatewayWithTooFewHandshakesMakesNoCommitCount` fails without the fix. `replica.TestACommitCountsOnlyIfSomeGatewayHasHandshakesToGive` guards what the replicas make of such reports.

**Cost.** In an overload, up to 24 more rounds' replies are on the workers' disks, which `doctor` already allows for. No client is turned away that would have been let in.
A flood of handshakes can cause that only if every gateway is too slow for its quota.

**The tester of this fix found** a regression, on real processes. A stranger who dialed busy gateways had every round paused, until the pauses ran out. The two workers of a later round were then down, and 3 to 6 connected lines were told *expired*.
Busy gateways alone now skip at most 24 commits for a round (`awaitsBusyGateways`), so each round is kept for 48, and half of the room stays free for an outage. `replica.TestBusyGatewaysLeaveRoomForAnOutageOfWorkers` fails without that limit.
The cost is that an overload's first rounds are kept for 48 commits, and no longer for a day, while its later rounds are kept for 48 in place of 24. Commits that were skipped for an outage count towards the limit.

The tester of the limit found that one busy gateway was enough to apply it to a table that was cut off, and 2 lines were told *expired*. For a while the limit was therefore lifted if any gateway had a broken link to the worker. The next section replaces that rule.

A first attempt let rounds whose workers were down take the pauses of others. It failed on real processes, because the older rounds had tables on the same two workers.

**Rejected.** Taking no onions while connections wait would need no disk, and would last for ever. But anyone could then close a gateway that is only a little too slow, by dialing it.

## The limit applied to the wrong rounds

**Found by** a developer, by reading. Both faults were then shown by tests of a replica's `pauses`, and not on real processes.

- Replies that were cut off from gateways which were all busy lapsed after 48 commits. Before the limit they had been kept for a day.
- One gateway that was cut off, while the others were busy, lifted the limit for every round. The pauses then ran out, and replies lapsed in a later outage of their workers.

**Cause.** *Unknown* meant both that a busy gateway's ping had failed, and that the worker had answered a gateway which was short of handshakes. The replicas guessed which from the other gateways' reports.

**Fix.** The second meaning has its own value, `api.WorkerAnsweredBusy`, in `/reached` and in the replicas' summaries. The limit applies to a table if one of its workers has that value, whatever the links of other gateways.
It also applies if nothing is known of any worker. A round with onions then shows that the pings were only too slow, and without the limit a flood that delayed them all would use up the pauses. Intake logs are assigned as before.

**Tests.** `replica.TestRepliesThatAreCutOffFromBusyGatewaysAreKept` and `replica.TestPausesForBusyGatewaysDoNotRunOut` both fail without the fix. They commit over 80 rounds through `pauses`, with reports that come directly and through another replica.
The first replaces `TestABusyGatewayDoesNotHideAnothersBrokenLink`, which tested the old rule with reports of only one worker. Its cases *one is not busy* and *one has no answer in time* have the same verdicts on the table's workers.

**Cost.** The configuration sync message is now version 7, so [all three positions upgrade together](../../docs/operating.md#when-two-releases-cannot-be-mixed). No stored file changes.
If the only gateways that reach a table are short of handshakes, and another has a broken link to it, each round is now kept for 48 commits. Before, the first 48 such rounds were kept for a day, and the later ones for only 24 commits.
A busy gateway's failed pings still move no intake logs. So a cut from busy gateways pauses the later rounds too, and the limit of 48 overdue rounds is reached after at most 72 commits.

**The tester of this fix** cut two busy gateways off from two of three workers, on real processes. In a cut of 60 rounds, 107 results were *expired* before the fix, and none with it.
In a cut of 86 rounds, the lines that began in round 58 were told *expired* 25 and 13 times with the fix, and never before it, because earlier rounds now fill the 48 places, and later ones lapse after 24 commits. We kept the fix, since the old code lost replies in the shorter cut.
The tester also found that the replaced tests missed one of 15 planted faults and three earlier cases, and restored them.

## What is still open

If every gateway stays short of handshakes, a client that gets none for 48 rounds that take onions is still told *expired*.
The same holds if only the gateways that reach its reply are short of them, or if all the gateways' pings of all workers time out for as long.
One gateway that has time for its handshakes also makes commits count, and the clients must then find it.

`gateway.TestBugAGatewayWithTooFewHandshakesTakesNoOnionOnceNoMoreRepliesCanBeKept` is the expected failure. It shows that such a gateway still takes onions when no more replies can be kept.

### Attempts that failed

A fix must give every accepted onion its outcome, however long the overload lasts, and must give a flood no new way to keep honest clients out. We built two, and kept neither.

**Taking no onions after 40 periods in a row with too few handshakes.** The expected failure's check then passed. But that test's load is only a stranger who dials 20 times in each period.
We ran it for 100 rounds on a fake clock. Without the change, an honest client's onion got into all 100. With it, the onion got into the first 40 and none of the other 60.

**Giving handshakes three quarters of the time, after 8 such periods.** That turns nobody away. We ran the storm on real processes, with 16,000 clients of which 90% used TLS. Each row is one run.

| code | the gateways get | rounds that took no onion | result |
|---|---|---|---|
| unchanged | 1/2, for 58 rounds | 0 | Every uploader had its outcome, the last after 29 periods. |
| unchanged | 0.3, for 62 rounds | 33 | Nobody was told *expired*. But 188 accepted onions, and 1,750 other uploads, had no outcome yet at the end. |
| with more handshakes | 0.3, for 62 rounds | 11 | **42 uploaders were told *expired*,** and 2 had no outcome yet. |

Nearly all the clients came back sooner. But more rounds took a few onions, so the 48 commits were over before the last client had its handshake. No run has shown this expiry with the unchanged code.

We rejected two more by reasoning alone.

- **Taking no onions only while the gateway owes an outcome on a lost connection.** An attacker creates that debt by uploading once and hanging up. Before a handshake, the gateway cannot tell whether such a client is waiting, has claimed elsewhere, or has gone.
- **Keeping the replies for longer.** If onions are taken in every round, finite disks only change the number 48.

A gateway cannot tell an honest client in its queue of connections from a flood. So it must either stop for both, or go on for both until the disks are full.
A real fix needs a way for a client to prove that it is owed an outcome before its handshake, and a bound on how long one proof can hold up others. That would be a new client protocol.
