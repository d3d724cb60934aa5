# The early scatter, attacked

This is a review of [the early scatter](early-scatter.md), [the work between transfers](between-the-transfers.md), the slower pings and the control of overload, by somebody who wrote none of them.
It also covers the random histories of [rows and posts](rows-and-posts.md), and every test that changed from 89cad5b1 to ebda657c. **We found no way to break an invariant of the round.** We timed no side channel.

## What was wrong

| fault | now |
|---|---|
| A desk misses two renewals, is restored, and takes the first. The source had kept only the second, and had to reconnect. | The source keeps as many as fit in its five generations, which is four unless its line has turned too. Each takes 0.6 KB of its record. `convo.TestBugARestoredDeskMayTakeTheFirstOfFiveLapsedRenewals` shows the limit. |
| A source left epoch 0, and then got a late result from it. It took that as having heard the desk in epoch 1, looked back, and went back just as the desk followed. The line was then parked, so the source had to reconnect. No restore is needed for this. | Such a result no longer counts (`convo.TestALateResultDoesNotUndoTheFirstTurn`). |
| Honest gateways report their load once in a period. After a majority of the replicas had restarted, a stolen gateway's report was the only one, and so the median. It could set the share to 0. This is older than the redesign. | A lone report counts only three periods after the first (`replica.TestTheFirstGatewayToReportCannotSetTheShareAlone`). |
| `messenger.TestATipThatTheDeskLacksCanBePosted` always failed. It was written before a tip counted as lost only after its hour. | It demands the warning at once, and the state *queued* after that hour. |

## Runs with real processes

All used `deaddrop-lab bench --tables 0`, three machines a position, 1,500 noise onions, and two cores that other tests shared. A tenth or a fifth of the clients uploaded in the last eighth of the period. Periods were 8 or 10 s, so the early record was due 0.8 or 1 s before the deadline.
The faults hit position 1, mostly between that moment and the first replies. **No run had a violation.**

| clients | faults | rounds | replies checked |
|---|---|---|---|
| 14,000 | One at a time: the leader paused or rolled back, and a majority paused; a zone cut each way, slowed, killed or rolled back; a zone of every position paused; a worker paused, emptied, rolled back or out of space | 30 of 30 committed, and all accepted clients had their replies within 2.8 s | 418,107 |
| 16,000 | Several at once: two workers restarted, or all three rolled back; three restarted in turn; a majority killed at the early record; a rolled-back replica beside a lagging one; a power cut; a changed batch at position 2 | 25 of 30. The rollback of all workers and the power cut each aborted two, and the changed batch one | 398,481 |
| 30,000, so that tables use direct I/O | A full disk or a crash while replies return; all of the position killed; a zone killed or paused; a worker slowed or rolled back | 15 of 16. Killing the whole position aborted the open round | 440,153 |

The second run's workers were built to write down a hash of their early cells. It had two parts in 25 rounds. Its 75 shards were scattered 98 times, and no shard had two versions.

In the third run, TLS clients needed up to 14.7 s after a zone was killed. **We did not find out why.** Five repeats of that fault took 1.4 to 2.7 s, against 2.0 and 2.2 s with 89cad5b1. In the three whose logs we kept, no gateway called itself overloaded.

We also made `durable.Stream` fail at nine lengths around its buffer's edges, on the machine's disk and on tmpfs. The old file always stayed whole, and no temporary one was left. No run lost unsynced writes.

## Attacks by reading

| attack | result |
|---|---|
| Aim an onion at Alice's 4-byte rank, or at her bucket. | The shuffle key is secret until both records are logged. A tie costs two HMACs, and is settled by the whole tag. |
| Make a duplicate count twice: in both parts, in two shards, or wrapped twice. | A late copy takes no slot. Equal results have equal ranks, so the bucket merges them. |
| As a corrupt neighbour, send a sorted start and then copies, or another key, or a second answer. | The search for duplicates is skipped only for the very bytes that passed. Strictly rising tags differ under any key. |
| Abort a round with one failure, by making the frozen log shorter than its prefix. | Only the original head names a prefix, and both copies have synced it. |
| Get a reply before its table is synced, since prefetching now begins sooner. | The gateway holds it until the commit, which needs two syncs. |
| Leave a mixture of two answers in a table's file. | The winner must begin with what was written, or the file is written again. |
| Read position 3's pairs from its sealing. | It follows the jitter, and does the same work for every reply. |
| Send a batch's erased or reused memory in a hedged call. | `Submit` waits for all its calls, and a call that has returned reads no more. |
| Read an old board with over ten filled pages. | A page counts as empty only if its signed digest says so. |
| Fail between the slower pings, polls or link tests, or call a worker that has no connection. | Each costs only time. A corrupt neighbour can keep the pings at their old rate. |
| Flood a gateway until it sheds clients. | It does not if a probe finds the cores for its quota. With fewer cores it does, down to its floor. Bursts can then push its estimate lower still, until the probe before the next uploads. |

One attack was run. Junk of a claim's length counts against `pace_datagrams`, without a ticket, and let 448 outcomes leave in place of 800. It can take three quarters of the pace at most, as any client's requests could before. It also does use the interface, so we left that.

## Tests that changed

| change | verdict |
|---|---|
| The targets of `TestBugGoodputStaysFlatUnderOverload` became a benchmark (2caf6edf). | The test was wrong, since a machine that grew quieter could fail it. Every check that had to pass is still in CI. But CI no longer shows that bug. |
| A deep overload's boards must come within a period. | That is a stricter target. As it is an expected failure, it no longer tells late boards from none. |
| A slow gateway's first report comes at the deadline, and not within a tenth of a period. | Looser, by design. A second fall must still be reported during the uploads. |
| `TestOnlyAnOverloadedGatewayAcceptsSlowly` gave way to a test of the lobby. | Its mechanism is gone. The successor does not check the exact rates. |
| The histories check the last 16 deliveries, and wait for a tip's hour. | Both follow from the format. |
| All others | They follow new names, formats or endpoints, and are as strict. |

## Chance failures

We repeated the new tests of seven packages: `messenger` 4 times, `lookup`, `server/table` and `observer` 6, `mix` 20, `protocol/table` 3 and `gateway` 50. Only the test above failed. So few repeats find only frequent failures.

Two new tests depend on speed. `TestADeskHearsSourcesThatHoldNoLine` allows an answer 4 s, and the slowest of 20 took 0.9 s on two shared cores. `TestAFloodOfReadsCostsNoRoundAndNoHonestRead` gives its last read 10 s, and we did not run it.

`TestRowsAndPostsSurviveRestores` passed 6,000 new histories before the change to renewals. After it, one of 7,940 failed, with the late result above, and `TestRowsPostsAndALineDeliverExactlyOnce` passed 9,000.
With that fault mended, they passed only 600 and 800 more. **So the histories have not converged:** the last fault came once in about 14,000.
