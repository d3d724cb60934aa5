# One shard for each onion, and only logged input is scattered

Built in 90359a3.

## The problem

The noise hides the total number of pairs with a standard deviation of about 24,000. It hides the number in one bucket with only about 35.
So any hint of which bucket holds Alice's onion defeats it. Testing from outside found three such defects.

1. **Duplicates across shards.** Duplicates were set aside only within a shard. With a copy of Alice's onion in each of 60 shards, her bucket
   sorted 59 more entries than its public length predicts. A corrupt neighbour could arrange that, and at position 1 so could the network alone,
   by dropping acknowledgements until the gateway had tried every shard.
2. **The same copies at position 3** made one real pair weigh as much as many noise pairs in the time of the match.
3. **An unlogged input.** A worker that had not heard the input record scattered whatever it was given. A corrupt neighbour could read the
   output, and then offer that worker a shard built to fill one cell exactly. Whether Alice's onion made the cell overflow named her bucket.

A fourth defect was in the same calls. A position whose machines were all restored from snapshots planned an announced round again, under a new
key, and the round committed with a garbled reply for every client.

## How they got past the earlier reviews

- The rule was stated for *bytes*: no output before the input record. Every test and every review checked bytes. An error and a delay are also
  outputs, and the scatter that produces them ran before the record, since the record was made from the scattered cells.
- An earlier review did find that copies multiply a timing signal ([privacy-review](privacy-review.md)). The fix was for the step that had been
  measured, the scatter of one shard. Nobody asked where else a copy costs work. The test that put copies in every shard checked that they
  *folded*, so it recorded the attack's precondition as correct behaviour.
- docs/privacy.md said that timing tells "a little about the permutation", and nobody worked out what a little is worth.
- Restoring a whole position was outside the fault model, so no test asked whether it fails loudly.

## Who writes the input record

| option | why or why not |
|---|---|
| One write-once record for each shard and one for the key, proposed by workers, with the digest sent ahead of the shard. This was the plan | Only reasoned about. It needs 61 writes a round at 60 shards, from each of three replicas, and a second kind of input record. Upstream must hash a shard before it sends the first byte |
| **One record, which the replicas make from what the workers report** | Chosen. It is how position 1 already worked, so all three positions now have one rule, and workers no longer propose an input. No shard is scattered until the last has arrived, but no bucket could be gathered until then anyway. The write overlaps the opening of the last onions |

The replicas now notice a late shard, and ask a backup worker for it, where the gathering workers used to.

Our first version dropped the early rejection of an answer that differs from a record already known, since `Scatter` now refuses it anyway. The
crash test then failed: a worker that had taken the wrong shard could not go back for the right one, and the round aborted. The rejection is back,
for availability only.

## Duplicates at positions 2 and 3

The output begins with the shuffle key, and the next position checks that each shard is strictly increasing under it and within the shard's range.
That costs one more HMAC for each onion. An unkeyed order would need no key to be sent, but then a client could search for onions that overflow one
cell. An exchange of digests between workers would also work, at the price of two more all-to-all steps in every round.

## Duplicates at position 1

| option | copies | why or why not |
|---|---|---|
| Any shard, as before | 60 | The leak |
| A home shard and one fallback shard with no machine in common. This was the plan | 2 | Only reasoned about, but its leak is measured below. Three machines have no two shards without a machine in common, so one failure would shut a third of the clients out of the round |
| A first try anywhere, and resends to a home shard | 2 | Keeps the large batches. But a gateway cannot know that a client has already tried another gateway |
| Deduplicate across shards after the seal | 1 | Two more all-to-all steps in every round |
| **One home shard, made of three logs on different pairs of workers** | 1 | Chosen. A resend goes to another log of the same shard, where the existing deduplication sets it aside. Shards also stay equal in size when a machine fails |

It has two costs. A gateway's batch is split among the shards, so it makes more and smaller calls; to offset that a batch now waits a sixtieth of
the period, not 100 ms. And there are three times as many logs to create and seal.

While reading for other hints we also saw that a cell's padding could be memory that had never been written, which is slower to send. That would
show how full a cell is. We did not measure it; the padding is now written.

## What the timing still tells

`mix.TestLeakOfBucketTimes` repeats the attack in one process, with 60 shards, noise 3,000, and the least of five timings for each bucket. The adversary
drops everyone but Alice and Bob, and scores each round by whether the slow buckets hold extra paired onions. The table is how far that score moves when
they talk, in standard deviations a round, with 95% intervals. The noise itself lets through 0.0045. The two forbidden rows bypass the new checks.

| where each of the two onions is | position 1, 7,212 rounds | position 2, 9,151 rounds |
|---|---|---|
| in all 60 shards, as before | 0.254 ± 0.047 (z = 10.8) | 0.248 ± 0.042 (z = 11.8) |
| in two shards, as the plan allowed | 0.032 ± 0.047 | 0.015 ± 0.042 |
| **the most that is possible now:** 60 times in its home shard at position 1, once at position 2 | 0.025 ± 0.047 (z = 1.1) | 0.024 ± 0.042 (z = 1.1) |

So the old leak shows clearly, and what is left does not. These runs could not see a leak of under about ten times the bound. That none is left follows
from the construction: `Gather` now gets the same cells whatever the adversary does with copies. Nothing was timed over real links.

At position 3 (`TestLeakOfMatchTimes`, full noise, 3,120 buckets), one talking pair adds 42 ± 14 ns to its bucket's match, as a noise pair does. In all
60 shards it added 130 ± 40 ns, and 640 ± 43 before equal tags were grouped.

Against real workers, the overflow attack now gets the same response to an input that would overflow and to one that would not: silence without the input
record, and the same refusal with it (`adversary.TestAnUnloggedInputGivesNoSecondLookAtTheShuffle`). On the old code one got a cell and the other an error.

## What it costs

This and the other fixes of that day together (6b1ba5f against 6b224d0), timed alternately on 32 EPYC cores without IFMA: `bench --direct`, 2,000,000
clients, full noise, two rounds a run. Every reply was checked.

| | before | after | ratio of medians |
|---|---|---|---|
| worst 99.9% latency, s | 4.87, 4.97, 5.24 | 4.98, 5.33, 4.71 | 1.00 |
| server CPU a round, s | 216, 222, 231 | 242, 245, 237 | 1.09 |
| peak memory, GB | 10.97, 10.63, 10.78 | 11.57, 11.75, 11.70 | 1.09 |

The machine's own yardstick was 5% slower before the second set of runs. We did not split the extra CPU time by cause.

## What an independent attack on this change found

**Repeated tags amplified the sort.** The adversary cannot copy Alice's onion any more, but it can wrap one result of *its own* 280,000 times, in a
shard that is distinct, ordered and logged. If her tag fell next to that one, the sort moved her past the whole run, and the scatter took 34.52 ms
instead of 33.64. The output then shows the one or two onions that could be hers. The reviewer estimated that with 20 timings a round this spends
the privacy budget ten times too fast. We had assumed that the adversary's own onions can tell it nothing.

Equal tags are now grouped before the sort, in a hash table whose hash is new each time. A table indexed by the tag itself would have brought
the leak back, since tags become public. `TestLeakOfRepeatedTags` times the sort alone: 5,048 µs against 6,031 before, and 2,734 against 2,733 after.

**One client could fill a shard.** Copies of an onion all have one home. With 3 shards, 12,384 copies left 209 of 600 other uploads out. A log's head
now acknowledges a copy without storing it again.

The reviewer found no leak in the time of the replies by slot (at most 6 µs in 9,900), and did not measure pings, page faults or metrics. It also
found that two fuzz tests had become weaker with this change; both were restored.
