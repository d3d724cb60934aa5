# Bug 183: after a partition healed, handshakes between the servers kept them overloaded

**Found by** an auditor, in [run 72](../audit-runs.md#runs-since-4cd39cd) of the audit: plan `split`, seed 9803, on three cores.

**How it showed.** Two gateways were cut off for 18 periods. After the partition healed, no round committed for eight periods, until the run ended, and 1,897 onions had no outcome.
The load itself needs under half of the three cores, but they stayed fully used.

**Cause.** This was a metastable failure: the retries that an overload caused were enough to keep it going. A temporary log of every call and dial showed that the servers dialled about 60 times in a normal period,
and 1,300 to 3,700 times in each period after the heal. From the second period on, about half of those dials timed out. The audit's proxy, through which all calls pass, doubles the work of each, and had no time left for other calls.

The returning gateways had a backlog of Claims, and started a lookup for each round, shard and class. Every call that waits needs a connection to itself. Three things multiplied that work:

- **Each slow lookup pinged the other worker by itself,** and again whenever its ping timed out. Three to seven periods after the heal, about 5,600 of 8,000 dials were for gateways' pings.
- **Each overdue lookup asked all the replicas by itself** whether its round had expired. In those four periods, 7,678 calls by gateways for outcome records timed out.
- **Any completed handshake released all the dials that waited for that peer** ([bug 36](bug-36-dials-to-a-silent-peer.md)), however slow it had been. They then timed out together, and their work was wasted.

**Fix.**

- Probes of one node share a ping that is unanswered and under 500 ms old (`rpc/probe.go`).
- One goroutine for each round asks whether it has expired (`gateway/round.go`: `watchExpiry`).
- A handshake that took a second or more lets only one more dial begin. A quick one still releases all (`rpc/dials.go`).

**Tests.** Each of these fails without its part of the fix: `rpc.TestManyHedgedRequestsShareTheirProbes`, `gateway.TestOverdueLookupsShareOneQuestionToTheReplicas` and `rpc.TestABacklogOfCallsDoesNotSwampAnOverloadedPeerWithHandshakes`.

These are all the runs of `split` with seed 9803. Other work used the machine's other cores. "Logged" means that the servers had the temporary log.

| code | cores | result |
|---|---|---|
| before (9c31a127) | 3 | **Failed.** No round committed after the heal. |
| before, logged | 3 | **Failed** likewise, and 2,902 onions had no outcome. |
| before | 2 | **Failed** likewise, and lost rounds before the partition too. |
| the first two parts, logged | 3 | Passed. Four rounds aborted at the heal, which the rules excuse. |
| all three, logged | 3 | Passed. Two rounds aborted at the heal. |
| all three | 3 | Passed. One round aborted at the heal. |
| all three, logged | 2 | Rounds resumed four periods after the heal, and no promise was broken. **The run failed as *untested*,** because too few rounds committed during the partition. |

The plan `standard`, which usually has nine cores, was run once with the fix on six. All 29 rounds that had to commit did. **It failed with 173 violations of *left out*,** around the start of its flood.
The commit before the fix (e888bbd2) failed in the same way on those cores, with 14. One run of each, on a shared machine, cannot show whether the fix made the difference.

**Cost.** While handshakes with a peer take a second or more, calls that need new connections get them about four at a time, or two in a second if that is more. After a peer's pause they wait for one more handshake.
A call whose probe shared another's ping may have to open its own connection afterwards. A probe may wait for a lost ping that was sent up to 500 ms before it began.

**What remains.** The backlog still costs several hundred handshakes at once, so on busy servers a few rounds abort when a partition begins or heals.

**The tester of these fixes** found no regression, in runs with slow handshakes, hung dials, long round trips and floods. The runs with hung dials and with a round trip of 520 ms lost rounds both with and without the fixes.
An earlier tester had seen all three positions stall when a long overload of the gateways ended (plan `long`, seed 5121, with a heavier load on three cores). With the fixes, rounds resumed in both runs of that case. One of them had [another violation](../../docs/known-issues.md#open-bugs).

`TestManyHedgedRequestsShareTheirProbes` failed about once in a hundred runs. Its client cut a ping short when the request that had sent it ended, which a client over TCP does not do, so the count depended on which request that was.
Its client now behaves as one over TCP. It counted 23 pings in each of 2,000 runs, and 1,211 without the sharing.
A reviewer found that the old limit of 40 then missed a fault that the old test had caught, so the limit is now 25, as that reviewer proposed.
