# From 17 s to under 3 s on one machine

**The problem.** The baseline took 17 to 22 s for 2,000,000 onions on 32 cores (baseline.md), nearly all of it X25519 (x25519.md).
With that fixed, what was left ran on one core for each shard: hashing, sorting, copying and one TLS stream. Three workers with a shard
each would have used three cores of 32. [earlier-runs](earlier-runs.md) has the final runs and a round's timeline.

## First pass: 3.2 to 3.5 s

These went in together, so their gains cannot be told apart.

- *More shards than workers* (15 for 3). The other way was to make each step parallel inside a shard, which is more code, and cannot split
  a digest or a stream. Shards do it all for 9 to 13% of padding. Small machines keep one each.
- *Intake is hashed as it comes.* The seal used to hash the whole log once for each replica, and the worker again to check it.
- *Sorting by counting*, since tags are uniform.
- *Workers collected garbage at 25% growth*, and drop an input once it is peeled.

## Second pass: mostly memory

Each row is **one run**: 2,000,000 clients, 15 s rounds, with a profiler and a log line for each step, on a 32-core Xeon. That build is
slower than the plain one, and must never be shipped: step times would undo the last position's blur. A few cores may have had other work,
and the machine's own speed drifts by a tenth or more, so small differences mean nothing. Each row adds to the one above, unless it says not.

| | latency of each round, s | CPU, s | memory, GB |
|---|---|---|---|
| 0. the first pass | 3.87, 3.93 | 120 | 11.1 |
| 1. peel as bytes arrive; tag while peeling; deal cells in parallel; search tables by interpolation; huge pages | 3.90, 3.92 | 121 | 11.1 |
| 2. a memory limit that follows the live heap; own calls in memory; index sorted by counting | 3.37, 3.27 | 110 | 10.2 |
| 3. no huge pages; the load generator touches its buffer beforehand | 3.18, 2.94 | 108 | 10.3 |
| 4. no collection before the deadline | 3.17, 3.11 | 106 | 10.2 |
| 5. answers fetched together; logs reserved late; no limit, and collections started by hand | 3.04, 2.83 | 98 | 11.4 |
| 5 with 30 shards | 2.95, 2.75 | 112 | 12.3 |
| 5 with the limit of 4 | 2.86, 3.23, 2.99 | 106 | 9.1 |
| **6. a collection before the deadline, if the heap is nearly full** | **2.72, 2.53, 2.52** | **86** | **10.5** |

*Later:* the last position deals its cells on one core again (2b55bfd), since row 1 sharpened a timing channel ([privacy-review.md](privacy-review.md)).

**Wrong guess: huge pages** (635d2bc). Row 1 gained nothing, and `memmove` at position 1 went from 2.8 to 6.4 CPU-seconds. That time is page
faults. Writing a fresh gigabyte took 0.48 s, and 0.13 s the second time; in huge pages it took 0.16 s once and 2.19 s once. We suspect that
the host takes back the guest's free pages. So the cure is not cheaper faults but fewer: keep the memory.

**Who decides when to collect.** Go gives memory back after every collection that finds less in use, and a worker's heap swings by
gigabytes each round. A limit that follows the live heap (635d2bc, and 3f880bd for its last row) needs the least memory, but the runtime then
frees pages to stay under it in the middle of a round, and single shards came up to 0.16 s after the rest. So `internal/node/heap.go` turns the
pacer off and collects when the heap outgrows the most that eight rounds needed. A second collection soon after a first makes Go give
back what the first freed, which is why the one before the deadline is conditional. *It costs* 1.4 GB against the limit, an idle worker
holds most of its peak, and freed cells stay in memory until they are overwritten. `GOGC` or `GOMEMLIMIT` puts Go back in charge.

*Later:* workers use Go's default collector again ([worker-heap.md](worker-heap.md)).

**Peeling as bytes arrive** should matter on long links; it was not measured there, and on loopback it showed no gain. Only the first
answer to begin is followed, and `Scatter` drops any work on bytes that differ from the winner's. *It costs* a shard's peeling twice, if
upstream sends two versions.

**Own calls in memory** spare three workers a third of their cells and half of their tables; thirty would save little but the tables.
They pass the same routes and checks. *The simulation* no longer sees, or delays, a worker's calls to itself.
*Later:* that made the test weaker, and it sees them again (5243ad1).

**Fetching sixteen answers before sealing them** lets their cache misses overlap: 0.19 µs a reply against 0.33, on one core over 168 MB.

**The generator** faulted in its list of arrivals under a lock, which added about 0.15 s that was not the servers'. That part of the
gain is a better measurement, and no faster system.

**30 shards** were no faster that we could tell, and passed 12 GB. `shards` in a workload file repeats it.

## What limits it now

Peeling at positions 2 and 3 is 1.5 s of 2.5, and the ladder alone is 57 to 62% of those positions' processor time. Neither can start
before the last has shuffled. Syncing 640 MB of replies takes 0.27 s, and thirty `dd` processes took 0.31 to 0.51 s for the same bytes, with
or without `O_DIRECT`. The seal waits 0.1 s for onions that reached a gateway in time.

**Not tried.** Fetching replies while they are being synced, and holding them until the outcome is logged: at most 0.13 s, for a second
path through the gateway. A faster ladder: by its instruction count it is within about a fifth of what two vector ports allow.

## Ten million

The first run ran out of the machine's 125 GiB: its one round aborted, and the kernel killed a worker. Forty generators took 2 GB each,
since each plans every client's round. There are now eight at most. Nothing in the servers grew faster than the load.
