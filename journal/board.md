# The board

Knocks end at position 3, and desks can reach only position 1's gateways. A board must leave only with a committed outcome, last a
day where the ledger remembers 24 rounds, and cost a round next to nothing, also when everyone knocks (192 MB at full size).

The options below were weighed on paper. Only the chosen one was built and measured.

**How it travels.** Back through position 2 with the replies, it would cross two more links and lie on the round's path. Kept at
position 3, gateways would need a link there, and position 3 would need disks and the outcome. So position 1's keepers pull it straight
from the buckets, and have two positions' worth of return trip in which to sync it. The price is a third link that a round needs.

**Who keeps it.** Replicas were ruled out: a flood would share a disk with etcd. Keepers of its own would need a second list in the
outcome record, and a second set of races. Giving each reply shard a run of parts (a page) needed neither. A page whose source is
slow is asked of a stand-in once the table has come, since that took the long way.

**Two versions.** A corrupt position 3 could give the two keepers different parts, and a reader who changed keeper midway would get a
board that never was. Each keeper now answers with its page's digest, and the round aborts if they differ. Position 3 could abort it anyway.

**After 24 rounds.** (*Later:* the ledger [does keep them](outcomes.md).) Keeping outcomes in etcd for a day meant a second floor in the ledger, whose restart rules are the hardest code
we have. Every worker copies the record to a file instead. In the first draft a worker with an empty disk said "missing" at once, and
counted towards the majority that makes a round *expired*; it now abstains until it has gone through most of the others' shelves.
Likewise a gateway could have said *expired* by its own wrong clock, just after a start. Both were found by reading, not by a test.

That copy left a gap, which we first wrote down as a limit and the independent check called a loss: if every worker died between the commit
and its copy, and stayed down for 24 rounds, the board expired. Now the ledger forgets nothing of the last day until another round commits, and
a worker with a page but no outcome keeps asking for it (`sim.TestABoardOutlastsAnOutageThatBeginsAtItsCommit`).
The first fix (cc25fec) asked only at a start, and so missed workers that were cut off, and one that came back with an empty disk.

**One loop.** By then three loops put outcomes on the shelf: one followed the ledger, one went through the others' shelves once at a start,
and one asked about pages with no outcome. A case fell between them. A wiped worker read the others' shelves before any had heard of a
commit, the ledger stayed out for 24 rounds, and nothing made it look again. `sim.TestAWipedWorkerGetsBackABoardThatOnlyTheLedgerKnewOf`
showed it: four copies of six, and no board with one more machine down. Now a shelf lists the rounds that it has *any* file of, and one loop
works through a set of open rounds (171 lines of code for 192). It lists the folder once a round, not three times, and takes a committed
outcome from the round's own steps, where there had been a second call. Weighed on paper and dropped:
- Reading every shelf each round needs no memory, but is 80 MB a round among 60 workers.
- Asking the ledger about every round of the day hangs on those that passed while it was out, which have no record.
- Deleting a page that neither the ledger nor any worker knows of would do away with that state too, but makes a race into a loss.

In the simulation a wiped worker had 2,769 rounds back, and was caught up, 10 s after its start. On real disks that is not measured.

**Editions.** Giving a removed worker's copies to another would need a second, changeable list of keepers. The place in the description
already is one: a new machine there is a keeper with an empty disk. A gateway counts a removed keeper as lacking a page, or else a page
that a flood had pushed out would never be *expired*. It does so only if the round's own edition listed that keeper, since a gateway that is
behind does not know the new ones either.

**Tags.** Hashing the body only for knocks would have made them slower to tag, and position 2 chooses which onions share a shard. Every
result at position 3 is now hashed as 112 bytes, with the body masked in constant time unless it is a knock.

**Readers.** Refusing readers when full lets 256 idle connections shut a gateway's boards. Ending the oldest instead would cut long
reads short, so a Fetch names the leaf to go on from. *Later:* this did not stand up to an attack, and was [replaced](hostile-readers.md).

## Measured

On a machine that was busy with other work, so small differences mean nothing.

| 20,000 clients, direct, noise 3,000, 4 cores; two runs of 8 rounds each, alternating | before | with the board |
|---|---|---|
| mean time until the last reply | 0.36 s, 0.37 s | 0.37 s, 0.38 s |
| worst round | 0.38 s, 0.44 s | 0.40 s, 0.50 s |
| server CPU a round | 3.0 s | 3.0 s |

- `workloads/knock-flood.toml`, direct, on 6 cores (100,000 clients; 95% knock in five rounds of six; 20 desks): every round committed,
  with no breach. The calm round took 0.79 s, and the flooded ones 0.70 to 0.82 s. All 469,253 knocks were found. The last desk had
  its board 7.4 s after the deadline; twenty boards of 9 MB come through the workers' pace.
- Opening a board of 1,500 boxes, a calm round's at full noise, takes 10.6 ms on one core.
- 600 simulated schedules of faults, with a knocking client and a reader of every board: no breach.

Not measured here: the board at full size, or over long links. *Later:* with it on, ten calm rounds of 2,000,000 on separate machines took
3.2 to 4.8 s, as before ([performance](earlier-runs.md#again-with-boards-and-editions)).
*Later:* [performance.md](../docs/performance.md) has 2,000,000 onions on one machine with the board on.

## What broke

The first 150 schedules with a change of edition found one breach (seed 183, and then 29 times in 30). A replica that lacked the edition
was kept from logging the keys, but once another had logged them it went on, and gave uploads to a drained worker. It now waits after the plan.

The adversary's tests play position 3 themselves. It served no board, so with position 1 honest no round committed. It now serves an empty one.
