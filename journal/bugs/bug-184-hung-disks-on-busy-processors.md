# Bug 184: hung disks cost rounds on servers with little processor time to spare

**Found by** an auditor, in [run 73](../audit-runs.md#runs-since-4cd39cd) of the audit: plan `hung`, seed 9804, on three cores. **It was fixed later,** when [calls began to share connections](../multiplexed-connections.md). The rest of this page is from before that.

**How it showed.** One machine of each position had a hung disk, and another replica of each restarted. A round aborted, in the only 15 s in which the cores were fully used. Its clients were told so.

**Cause.** The run passed on three cores when it was repeated, so it was studied on two. Its plain load needs under 60% of those, so the cause is not only a lack of processor time.
During the fault the servers dial about 950 times in a period, where 200 is usual, and the audit's proxy adds to the cost of each handshake. Calls then take about a second, workers fail their self-tests, and the round misses its cutoff.

A call that is cancelled closes its connection. The largest source is the gateways: they send every batch to the hung intake log first, and cancel that call once another log has accepted the batch.
The replicas' restarts, the self-tests that time out, and the calls that lose a broadcast add the rest.

**Fix, in part.** The fix of [bug 183](bug-183-overload-after-a-partition.md) removes some of the handshakes. These are all the runs, each with a temporary log of calls and dials. Other work used the machine's other cores, so single runs say little about small differences.

| code | cores | rounds lost, of 17 |
|---|---|---|
| before (9c31a127) | 3 | 0 |
| before | 2 | 10 |
| with the fix of bug 183 | 2 | 2 |
| also the first attempt below | 2 | 5 |
| the fix of bug 183 and the second attempt | 2 | 1, in each of two runs |

**Attempts that failed.** Neither was kept, and they were not tried together.

1. For the rest of a round, a gateway began with the log that had accepted its last batch. That cancelled no fewer calls: once all answers are slow, every batch is hedged, whichever log is first.
2. The losers of a hedged request kept their two seconds to finish even if their caller's context ended, and a self-test's calls stayed open for 5 s. That more than halved the dials of a period without faults, but the first hang still cost a round.
   It also lets calls outlive the round that made them, which would need a review of how secrets are erased.

Carrying many calls on one connection, as HTTP/2 does, would make cancelling a call cheap. That was not tried.

**Test.** `relay.TestBugAHungIntakeLogDoesNotCostAConnectionForEachBatch` is an expected failure, and shows the gateways' cancelled calls. No reliable test shows the lost round, which depends on the machine's speed.
To see it, run `audit/all.sh CORES FOLDER hung` on two cores.

**That was fixed later** by [carrying many calls on one connection](../framed-calls.md), and the test has not been an expected failure since 25c0fce6.
