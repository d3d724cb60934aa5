# From 17 s to 3 s on one machine

**The problem.** The baseline took 17 to 22 s for 2,000,000 onions on 32 cores (baseline.md), nearly all of it X25519 (x25519.md).
With that mended, what was left ran on one core for each shard: hashing, sorting, copying and one TLS stream. Three workers with a shard
each would have used three cores of 32.

**What was done.** These went in together, so their gains cannot be told apart.

- *More shards than workers* (15 for 3). The other way was to make each step parallel inside a shard, which is more code, and cannot split
  a digest or a stream. Shards do it all for 9 to 13% of padding. Small machines keep one each.
- *Intake is hashed as it comes.* The seal used to hash the whole log once for each replica, and the worker again to check it.
- *Sorting by counting*, since tags are uniform.
- *Workers collect garbage at 25% growth*, and drop an input once it is peeled. Their heaps hold almost no pointers.

**Where a round's time goes.** One round of one run with timing added to each step, before inputs were dropped: 3.33 s, 116 CPU-seconds
and 12.4 GB, on a Xeon whose yardstick was 12.3 s and 393 CPU-seconds two hours earlier. Seconds after the deadline at which the last shard
ended each step:

| | sealed, or received | peeled | gathered | replies back | replies out |
|---|---|---|---|---|---|
| position 1 | 0.12 | 0.30 | 0.42 | 2.58 | 2.66; synced 3.07; last client 3.33 |
| position 2 | 0.63 | 1.17 | 1.28 | 2.46 | 2.51 |
| position 3 | 1.41 | 2.18 | 2.29 | | 2.39 |

The ladder is 45 and 52% of the processor time at positions 2 and 3, and 28% at position 1. Copying and clearing memory come next.

**Not tried yet.** Peeling bytes as they arrive; fetching replies while they are being synced (0.26 s); not sending a worker's own pieces
to itself through TLS.
