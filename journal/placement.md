# Placing copies and backup workers across zones

The code was added in 72ebb237.

## The problem

Piece *k* went to workers *k* and *k*+1, and so did both copies of every intake log, reply table and page of a board. Operators number machines rack by rack.
With real processes, three neighbours of nine lost their disks, and 448 and 453 of 2,000 accepted onions never got a reply. Five dead neighbours at position 3 aborted every round.

`sim.TestEveryRoundOutlastsALostZoneInEachPosition` and `sim.TestALargeZoneCostsARoundAtMostFiveSeconds` show the same. The times are from the deadline to the commit, for the round of the failure and the next. A calm round takes 1.3 to 1.5 s.

| a zone is lost | before | with zones in the order | with [the roster](roster.md) too |
|---|---|---|---|
| 3 of 9 in every position, power cut before the deadline | aborted; 1.5 s | 1.5 s; 1.5 s | passes |
| the same, mid-round | aborted; aborted | 2.2 s; 1.5 s | passes |
| the same, after the commit | 1.5 s; aborted | 1.5 s; 1.5 s | passes |
| 10 of 30 at position 1, mid-round | aborted; aborted | 2.6 s; 1.3 s | 1.4 s; 1.4 s |
| at position 2 | 5.0 s; 2.0 s | 1.9 s; 1.4 s | 1.9 s; 1.4 s |
| at position 3 | aborted; 15.8 s | 1.9 s; 1.4 s | 1.9 s; 1.5 s |

Each ran once. The middle column is from before the change to HTTP/2, which also changed hedging. So nearly all of the gain is from the order alone: a dead zone's pieces all have live second choices, and are all taken over at once.

## The options

**A hash for every choice** (rendezvous hashing) was the plan. We did not build it. With one shard for each of 30 workers, the busiest worker would get three or four, and a round waits for its busiest worker.

**A ring, sorted by zone,** is what we built. The first choice stays worker *k*. The second is one step on in the ring, where a step is as long as the largest zone. That always leads out of the zone, and is a permutation, so copies fill the disks evenly.
With no zones named it gives *k*+1, as before. A hash ranks only the third and later choices.

With equal zones, a lost zone's work is spread as evenly as it can be. With zones of 4, 3 and 3 workers and two shards each, one worker has four shards in the round of the failure, where three would do. A second length of step did not mend that.
The next roster evens it out, so we left it.

**A shard's later logs** are chosen greedily: the zone that the shard has used least, and then the worker. Taking them from the order would fail for a zone with one worker, which appears there only once.

**Reply tables** go to the first two workers that answer, so the order alone cannot keep them apart. A second answer from one zone now counts as a failure.

## What failed

- **Clients stayed at a gateway whose zone was cut off.** It could ping three workers, and took that to mean that the position had stalled. They were its own zone's. Two cases of the first test failed, with TLS clients left out of a round. It now needs answers from two zones.
- **Seed 9 of `TestZoneSchedules` aborted a round.** With zones of 3, 2 and 1 workers and the first one dead, the lone worker had to store all six tables, and refused the sixth as too much load.
  That limit is against corrupt neighbours, which cannot ask a worker to store anything. So it no longer applies to storing.

## What it costs

If only one zone is left, position 1 accepts nothing, where before it ran on any two workers. Copies that were stored before the zones were named are not moved.
Computing a position's orders takes 1.3 ms with 30 workers, and 128 ms with 300, on a busy core. A worker does that up to six times in a round, before the deadline.
