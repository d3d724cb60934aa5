# An independent review of zones, the roster and HTTP/2

Someone who had written none of these changes attacked them for privacy, ran faults against them, and checked the tests that they had changed.

## Privacy

We let the adversary choose the roster and every suspicion, and let a corrupt position lie about its own. We found no new leak.

| question | answer | evidence |
|---|---|---|
| Can shards, cells or noise depend on the roster? | No. A piece has the same bytes under an empty roster, one of a single worker, and one with repeated and impossible numbers. | `worker.TestNoPieceDependsOnTheRoster`, which this review added |
| Can a sixth worker of position 3 compute a piece? | No. A piece begins only in `Admit`, or at its first worker. Both wait for the logged roster, and for a plan that fixes the edition, and so the zones. Suspicions decide only when each of the five is asked. | `sim.TestRestartsGiveAPieceNoMoreThanFiveWorkers` |
| What does a false roster of another position do? | It reorders the calls to that position. The number of pieces still comes from the edition. | `sim.TestAWrongRosterOfAnotherPositionCostsOnlyTime` |
| Can a corrupt position crowd pieces onto one worker, to time them by its pings? | It can have a minority ejected. But it could always ask a worker for five times its share, and that limit stands. | reading |
| Does a health signal hold the time of a step? | Vitals hold only the verdicts of fixed tests. A bulletin holds the slowest round trip of a ping, in units of 10 ms, and that sets hedge delays. Each worker's own pings already did so, without rounding. | reading |
| Do HTTP/2's lengths show anything? | Neither end keeps a table of headers. The fixed Huffman code encodes only paths, hosts and public lengths. Frames are split by length alone. | `privacy.TestLinksAndLogsAreAlikeWhoeverTalks` |
| Does a frame mark the end of a step, before its jitter? | No. A step's calls are read and cancelled before it computes, so window updates and resets mark only its start. Heartbeats follow a timer. | reading; `worker.TestEveryStepOnMailboxesIsFollowedByJitter` |

One channel remains, which [the threat model](../docs/privacy.md#timing-at-the-servers) states: a busy worker answers late. The replicas' pings and the window updates give an observer more such samples.
But a corrupt position could already ping at any rate, and is now read at only 1 MB/s. **We did not measure this channel,** for either transport.

## Fault runs

Each ran once, on three cores, with 600 to 2,000 clients. Unless a row says otherwise, rounds took 10 s, each position had six machines in three zones, and the fault struck all positions.

| faults | result |
|---|---|
| One-way cuts in each direction, a paused zone and a slow one | All 14 rounds committed, within 2.2 s. At least 98.8% of the on-time uploads got into each. |
| Zones of four, one and one machines, of which the largest loses its disks, and later is cut off | All 13 committed, within 1.8 s. At least 97.0% got in. |
| A zone is cut off three times in every round | All 6 committed, within 2.7 s. At least 99.6% got in. |
| Six failures of zones in a row, with empty and old disks | All 14 committed, within 1.9 s. **Only 71.0% got into one round.** |
| `workloads/zones-in-turn.toml`: much the same at position 1, with 30 s rounds | All 6 committed. **Only 71.7% got into round 4.** After the fix below, 100% did, and at least 99.3% in every round. |
| Five machines and replicas, and 6 s rounds. One replica is paused or cut off, and the other four restart, one with an old or an empty disk | Both times, the next round aborted, the second committed empty, and the third was whole. |
| In that run, one holder of a reply loses its disk while the other is down | Every reply came once the second was back. The open round aborted, since two machines had failed. |
| Five machines, and 4 s rounds. `ledger replace --stolen replica1` and a lost disk, before anybody has fetched a round's replies | All 600 replies came. The checker reported 542 *wrongly expired*, for onions that the open round had not accepted. A new ledger cannot know that such a round aborted. |
| In that run, both holders of a table lose their disks | The workers logged the loss, and the checker reported 102 onions with *no outcome*, which is also how it counts *expired*. Nobody was told *not included* or *aborted*. |
| Three workers of position 1 on disks of 4 MB, which are enlarged after 22 rounds of 3 s | Uploads were refused with about a fifth of each disk free, which the checker reported as *full without a flood*. Rounds went on committing, every accepted onion got its reply, and intake resumed by itself. |

The checker reported nothing else.

### Reserve logs came too late for a silent zone

If one zone is down when a round's intake logs are assigned, every log needs both other zones. When the first returned and a second fell silent, 6 s before the deadline, no later upload got in.

Reserve logs exist for this. But a gateway asked for them only when its call to the silent worker timed out, after 5 s. The replica then waited 2 s for the same workers.
Now a gateway asks once a batch has had time to try every log, if it suspects one of their workers. The replica does not wait for workers that it knows to be silent. `sim.TestReserveLogsReplaceASilentZoneInTime` failed before that.

We did not make lateness alone a reason to ask. A round has only one reserve, and an overload would use it up. By calculation, a second zone that fails in about the last 3 s still keeps the remaining uploads out, but honest clients have sent theirs by then.

## The tests that were changed

We compared each changed test of the servers with its form at cadb7796, and matched each deleted one with a deleted mechanism or a successor. These had become weaker, and are strict again.

| test | what it had lost |
|---|---|
| `sim.TestAGatewayThatNoClientReachesMakesNoReplyExpire`, and two cases of `replica.TestOnlyALastingCutCountsAsABrokenLink` | Later rounds' replies no longer had to arrive during the cut. That hid a real loss: a gateway with no clients could again vouch for a worker. |
| `sim.TestBoardsOutliveTheirEdition` | It no longer checked that a drained worker's pages are deleted. |
| `sim.TestAReplyOutlastsAnOutageOfItsWorkersAndANewLedger` | It no longer checked that an earlier ledger's replies expire and are deleted. `TestAnEarlierLedgersReplyLapsesAfterTheUsualCommits` does so now. |

Three changes follow from decisions, and stay. Tests of expiry wait one period longer, and in one case three, because gateways learn of a deleted record with the next commit.
`ledger.TestRandomFaultsWithFiveReplicas` names shared zones, because a start with four replicas tolerates only one old disk. `bench.TestNoGrowth` lets disks grow with the rounds, because replies are kept for a day.

One limit has no successor. `rpc.TestManyHedgedRequestsShareTheirProbes` allowed many hedged requests only 25 pings in all. Each request now sends its own, which costs no handshake.
