# A long stall ends in "aborted"

*Later:* [a list of commits](outcomes.md) replaced the history.

## The problem

Testing from outside stalled position 1 for more than 25 periods. 572 accepted onions, in rounds that never committed, were then told
*expired*: "the partner may have the message". The promise is that they are told *aborted*. There were four separate 25-period limits.
The replicas wrote no outcome for rounds older than that, the ledger deleted old records, the gateway answered old claims by its clock
alone, and the client gave up by its own clock.

It got past the tests because the checker excused any client that had been told of a stall, whatever it was told afterwards. The
simulator's schedules last six rounds, and its long outages checked only boards. The limit was also documented, so the audit checked
that *expired* never came early, and not that it was true.

## Options

Only the last was built. The figures for the others are arithmetic.

| option | why not |
|---|---|
| Keep every record for a day | 2,880 rounds of records in each replica's memory, where there are 26. A stall of over a day still fails. |
| Write an abort for every round of the stall | 2,880 writes for each day of stall, ahead of the rounds that have just closed. |
| Ask the workers, who keep outcomes for boards | Invented claims would reach workers, and rounds of a stall have no outcome to keep. |
| **A history: the runs of rounds with no commit** | Chosen. A stall of any length is one pair of numbers, and a gateway can hold all of it. |

## How it works

- After each cutoff, position 1 calls `ledger.Close` (30b2cc2). It makes past rounds read-only and stores the new history in one
  compare-and-swap. A delayed commit either lands first, and the swap fails and is redone, or never lands. So "no commit" is final.
- Closing is separate from deleting, because records are kept past a stall until the workers have copied the last commit.
- A replaced ledger starts with an empty history, so everything before it is *expired*.
- A run is dropped a day after its last round's replies would have expired. At most 4,096 runs are kept, which is under 100 kB.
- Each gateway fetches the history once a period (ffe0e21). An old claim costs a binary search. In a stall it waits on its
  connection, which may be owed 40 outcomes at most.
- The client has no time limit (3da9eff). It gives up only after building 26 later onions, since keys for those prove that no position is
  stalled. Without that rule one gateway could hold back all later results for good. When its 32 slots are full it drops *missed*
  results, and keeps the pending round.

## What it costs

A line that restarted more than 25 periods after its last onion used to ask nothing. Now it must ask, or it cannot tell *aborted* from
*expired*. It sends an onion id of zeros, but the round number still tells the gateway when the line last sent. Sending the whole history
to every client unasked would remove that hint. It needs a new frame, and has not been built.

## What was run

`TestLongStallIsReportedAsAborted` failed on the old code in all three scenarios, with "told expired" during the stall and after it.
`TestALineWaitsOutAStall` failed with "the first result is expired for round 2".

One `bench` run of each version used real processes: 1,000 clients, a 2 s period, and two of position 1's replicas killed for 30 periods.

| | the two rounds with accepted onions | accepted onions with no outcome | violations |
|---|---|---|---|
| before | stalled | 2,000 | 0, by the old checker |
| after | aborted | 0 | 0 |

The checker now counts *expired* as a violation unless some client saw that round commit. It would be a false alarm if a round committed
and no client at all heard so for 25 periods, or if the ledger was replaced during the run. No workload in `workloads/` does either.
