# One store for the outcomes of rounds

## The problem

A round's outcome was stored in three ways. The ledger had it for 26 rounds. Every worker of position 1 copied it to a file for a day, so that boards could be found ([board](board.md)).
A run-length history listed the rounds that never committed ([long-stalls](long-stalls.md)). Each had its own endpoints, and its own rule for when a missing entry is final.

## Options

Only the last was built (e3e8468). The others were weighed on paper.

| option | why not |
|---|---|
| Keep outcome records for 24 hours by the clock | A stall of two days would lose its first day, and a jump of the clocks would delete everything. |
| Keep a fixed number of outcome records | While position 2 is down, position 1 logs an abort in every period, and those would push out the stall's beginning. |
| Send whole records to gateways and workers in bulk | Each restart would fetch 1.6 MB or more. A gateway that still has its boards needs only the rounds' numbers. |
| **Log only commits, and keep a fixed number of them** | Chosen. A stall of any length takes no space and deletes nothing. |

A round now aborts by being closed. That needs no compare-and-swap, because nothing is computed from the records. [The design](../docs/design.md#past-outcomes) has the rule.
The period is fixed for a network's life, so no edition changes how many commits are kept.

These went: the workers' outcome files, `/ended`, `/rounds`, the vote among workers on whether an outcome is lost, the repair queue with its listing of peers, the history and its limit of 4,096 spans,
the ledger's summary, abort records, and the rule that nothing is forgotten until another round commits. One endpoint, `/commits`, took the place of `/history`.

| lines, in e3e8468 | before | after |
|---|---|---|
| product code | 45,067 | 44,772 |
| tests | 45,883 | 46,060 |
| documents, without the journal | 4,527 | 4,533 |

We had estimated 450 lines, and saved 295. Gateways still need a list in memory, so that invented claims reach no server.

## What became worse

- **Replacing the ledger loses the place of the last day's boards.** The workers' copies used to outlive it. A gateway with an empty disk would have called those boards *expired* while other gateways had them,
  and that needs only one stolen machine. It now sends the reader to the board's homes (`sim.TestABoardOutlastsTheLedger`). A board that neither home has copied is lost to readers, and its pages are no longer repaired.
- **Repair needs a replica that has joined the ledger,** and so does a gateway that copies an old board. A restarted worker reads each of the day's commits from the replicas, eight at a time. We did not measure that with 30 workers.
- **An earlier ledger must be replaced,** because it lacks its old commits, and their rounds would pass for aborted. Its folder is refused.
- **The ledger is larger.** Three members ran in one process on four busy cores. One was wiped three times, and timed until it listed every commit. A record has about 550 bytes at 60 shards; 3,200 allows for a digest of each page.

| commits kept | bytes in each | database | heap of all three | a wiped replica is back after |
|---|---|---|---|---|
| none | | 17 MB | 20 MB | 0.23 to 0.29 s |
| 2,907, for a period of 30 s | 550 | 17 MB | 26 MB | 0.22 to 0.42 s |
| the same | 3,200 | 17 MB | 47 MB | 0.36 to 0.39 s |
| 86,427, for a period of 1 s | 550 | 88 MB | 238 MB | 0.72 to 0.87 s |
| the same | 3,200 | 372 MB | 933 MB | 1.67 to 1.75 s |

A period of a second or two with hundreds of shards would exceed etcd's quota of 1 GiB. That is arithmetic, and the configuration does not forbid it.

## Bugs planted again

Each was applied with `go test -overlay`, and we read each failure's message. 21 of 22 were caught at once.

| test | bugs |
|---|---|
| **From [long-stalls](long-stalls.md)** | |
| `sim.TestLongStallIsReportedAsAborted` | an old claim is always *expired*; it is *expired* during the stall; only a day of a stall is remembered; a stalled round's board is *expired* |
| `ledger.TestClose` | a delayed commit lands in a closed round |
| `ledger.TestANewLedgerKnowsNoEarlierOutcome` | a replaced ledger calls earlier rounds aborted |
| `gateway.TestClaimsForOldRoundsAreCheap` | an old claim causes a call |
| **From [bugs](bugs.md), [replanted-bugs](replanted-bugs.md) and [board](board.md)** | |
| `sim.TestSchedules` | lost tables are not fetched; repair skips the round in which the worker started (seed 5003615) |
| `sim.TestAWipedWorkerGetsBackABoardThatOnlyTheLedgerKnewOf` | a wiped worker repairs only the rounds that can be claimed |
| missed at first | repair is repeated only once a period |
| **Aimed at the new code** | |
| `ledger.TestClose` | `Forget` deletes commits; a late `Close` reopens rounds |
| `ledger.TestOnlyCommitsPushOutCommits` | the mark of deleted commits is one round too low; commits are never deleted |
| `record.TestAFollowersListOfCommits` | a follower ignores that mark |
| `netconf.TestScheduleInequalities` | too few commits are kept for a stall's day |
| `sim.TestSchedules` | a round is closed before its cutoff |
| `sim.TestBoardsOutliveTheirEdition` | a worker is ready before it has repaired its disk |
| `sim.TestABoardOutlastsTheLedger` | pages are dropped after the ledger is replaced; a wiped gateway then says *expired* |
| `gateway.TestARestartAfterALongStallDoesNotReviveALapsedTicket` | a restarted gateway ignores the list when it lapses tickets |

The seeds that once found the slow retry passed with it planted, also in the tree from before this change. `sim.TestRepairIsRepeatedSoonAfterAFullDisk` now stages it, and catches it.
The bugs in [lost-replies](lost-replies.md) are in the client and in the gateway's answers, which did not change.

Three checks were rewritten with the mechanism. The simulator checks that no round is *closed* early, where it checked that no abort was logged early. It counts a gateway's calls for old outcomes at the replicas, and not at the workers.
In `TestClaimsForOldRoundsAreCheap`, the fake replica now answers the mirror's first question about each old round, before any claim is made.

## What else was run

The simulator's whole list of seeds passed, and so did 300 new schedules. With real processes these passed, once each: `TestDisasters` and `TestChangeMachines` on datagrams, `TestThreeOperators`, which replaces a ledger,
`TestAFloodOfKnocksThenALostDisk`, `TestInventedClaimsDelayNoOutcome`, `TestAbortAtEachStageThenSeizeTheDisks`, `TestLinksAndLogsAreAlikeWhoeverTalks` and `TestARunWithALostDisk`. Speed was not compared.
