# Scattering before the deadline

## The problem

Position 1 has nearly all of its uploads 3 s before the deadline, and used to do nothing with them but peel until the freeze. On separate machines with 333,000 onions each, its last bucket was gathered 0.64 s after the deadline,
and the input record had come at 0.12 s. [bytes-after-the-deadline.md](bytes-after-the-deadline.md#scattering-before-the-deadline) has the design and two attacks on it. It was built in f45abdbc, with all four conditions.

## Where the build differs from the design

| the design | what was built | why |
|---|---|---|
| two parts from 50,000 onions a shard | from 1,000 onions a cell | The costs, which are calls and padding, are for each cell. Three machines then use it from 9,000 clients, so ordinary load tests cover it. 100 machines use it from 10,000,000. |
| early cells travel at half the link's rate | a bucket asks the shards in turn, over two thirds of the time that is left | A worker does not know its link's rate. |
| a head gives all replicas one answer | it gives what it has confirmed now | Any confirmed prefix will do, and the ledger picks one. |
| a backup worker scatters early if there is time | it waits for the whole input, and then makes both parts | It would have to read the log twice. A failure costs what it did before. |
| a late cell names the whole shard | it names the early record too | With few onions, two cuts can give cells of one length. A bucket now refuses a mixture by their headers. |

A shard frees its early results at once, so the two sets of early cells, those served and those fetched, do not raise a worker's peak.

## What it gains

Nine workers shared four cores, with 500,000 clients and no delay on the links ([the runs](between-the-transfers.md#whole-rounds)). From the input record to position 1's last gather, the median of six rounds fell from 118 ms to 38 ms.
On separate machines it also removes the cells' transfer, which is the larger part. [six-machines.md](six-machines.md) has those runs.

## Faults

The simulator crashes a replica or a head at each step, and rolls back both copies of a log (`test/sim/early_test.go`). `TestEarlyScatterSchedules` adds 30 random schedules. Its checker compares each early cell with every earlier version.
`workloads/early-scatter.toml` ran once with real processes. All nine rounds committed through five faults, with 268,918 replies checked and no violation.
The wiretap in `test/privacy` has too few clients for two parts, so only `mix`'s own tests check the sizes of early cells.

## What the timing tells

`TestLeakOfBucketTimes` is the attack of [one-shard-per-onion.md](one-shard-per-onion.md#what-the-timing-still-tells), with two more placements. The table gives how far its score moves when Alice and Bob talk,
in standard deviations a round, with 95% intervals. The noise itself lets through 0.0045.

| where each of the two onions is | 7,573 rounds, from four runs |
|---|---|
| in all 60 shards, which is forbidden, to show that a leak can be seen | 0.198 ± 0.046 |
| 60 times in its own shard, which has one part | 0.010 ± 0.046 |
| the same, alone in the early part | 0.016 ± 0.046 |
| the same, alone in the late part | −0.042 ± 0.046 |

`TestLeakOfScatterTimes` times one part's scatter, with Alice alone beside 2,500 noise onions. It compares her going to the fullest cell with her going to the emptiest.

| what the fullest cell adds, ns | early part | late part |
|---|---|---|
| one core, 13,750 trials | 81 ± 200 | 110 ± 215 |
| four cores, 19,250 trials | 99 ± 190 | 30 ± 188 |

Neither shows a leak, and neither could show one near the bound. Nothing was timed over real links.

## The rules that keep it private

In a large round, position 1 scatters each shard in two parts: what had been accepted 3 s before the deadline, and the rest. The output is
the same bytes wherever the shards are cut. But the adversary chooses each onion's part by delaying it, and can make Alice's the only one in either. Three rules cover that.

1. **The early part is logged before it is scattered,** and a round whose input does not begin with it aborts. So no onion is sorted into two different sets of cells.
2. **A bucket only stores its early cells** until it has the late ones. If it sorted them in advance, only Alice's bucket would have a client's onion to insert.
3. **Each part has half of its shard's noise,** and is padded for its own logged length. No output exists without both parts.

The adversary sees how long each early scatter takes before it chooses the late part. It cannot aim with that, because the shuffle key is still secret.
Our tests [found no leak](early-scatter.md#what-the-timing-tells), but they would miss a small one.
