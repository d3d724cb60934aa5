# Position 3: no size depends on a secret count

## The problem

Position 3's jitter was sized for an effect of 30 ns, which we had measured at ordinary sizes. A test from outside looked at the sizes that an adversary would choose.
The sort took its number of groups from the number of distinct tags, rounded to a power of two. That number is one less if Alice and Bob talk, and position 2 can add onions until it is exactly
a power of two. At 262,144 the step was 1 ms. Position 2 could also ask all 60 workers for the shard, and average their jitters. By calculation the 24-year budget then lasted 125 days.

We had measured the average effect of a pair, and assumed that every pair has the average effect.

Reading the three steps for the same mistake found more:

- `Gather` sized five buffers and the hash table by the number of used slots, which is secret.
- The sort's scale came from the smallest and largest tag, rounded to a power of two.
- Buffers with a public capacity were written only as far as they were used, so one more entry could cost a page fault.
- The match, the board and the replies had no jitter at all.

## Options

| option | why or why not |
|---|---|
| Pass a public size to the one sort | Removes the measured step, and leaves the others |
| A sorting network and branch-free matching | Only reasoned about. About 60 compare-and-swaps for each onion, twice, and the bodies would have to move with the tags or their addresses would still be secret. Go also gives no guarantee that code stays free of branches |
| Release each result at a fixed time after its input | Only reasoned about. An overloaded worker misses the time and shows the exact duration, and the adversary controls the load |
| **Size everything from public numbers, follow every step with the jitter, and limit who may compute a piece** | Chosen |

The tables no longer have sizes that are powers of two, since a multiplication maps a hash to any range. The sort also needs one temporary copy of its entries, where it needed three.

Our first idea for the limit on workers was to apply it only to callers from position 2. That is no limit: the adversary can drop packets inside position 3, and the honest workers then ask one backup after another.
So it is a hard limit of five, and a round aborts if five consecutive workers of position 3 are down. Three would have lost rounds to a rolling restart with two failures. The other positions have no such limit.

## Measurements

`go test ./internal/protocol/mix -run LeakOfOnePair -v -timeout 0 -leak 6m`, on one core of a shared AMD EPYC machine. The table gives what one pair adds, in ns, with 95% intervals.

| mailboxes | scatter, before | after | match, before | after |
|---|---|---|---|---|
| 128 | 290 ± 14 | 160 ± 30 | 491 ± 10 | 210 ± 20 |
| 256 | 861 ± 16 | 200 ± 16 | 812 ± 15 | 180 ± 14 |
| 1,000 | 211 ± 110 | 170 ± 76 | 90 ± 120 | 230 ± 70 |
| 1,024 | 2,914 ± 166 | 191 ± 64 | 3,515 ± 130 | 160 ± 66 |
| 1,025 | 501 ± 90 | 301 ± 195 | 210 ± 90 | 211 ± 170 |
| 4,096 | 13,540 ± 1,622 | 1,973 ± 2,674 | 12,310 ± 832 | 470 ± 716 |
| 16,384 | 98,157 ± 33,280 | 852 ± 21,573 | 62,143 ± 26,836 | −7,592 ± 9,154 |
| 65,536 | 149,444 ± 283,566 | 48,624 ± 124,882 | 293,241 ± 261,542 | −62,584 ± 101,488 |
| 262,144 | 40,751 ± 1,673,786 | −780,070 ± 1,565,710 | 328,072 ± 799,686 | −233,170 ± 706,706 |

The largest sizes resolve nothing on this machine, before or after. Averaged over many pairs, one adds between −126 and +65 ns to the scatter, 47 to 110 ns to the match, and between −29 and +7 ns to the replies.
A single pair costs more than that average at small sizes, probably because the branch predictor has learned the repeated input. docs/privacy.md uses the larger figure.

A first version of the test used the same two onions in every trial, and found 2,764 ± 2,198 and 1,702 ± 630 ns at 4,096 with the new code. It did not recur with a new couple for each trial, which is what
an adversary faces, since tags are new in every round. We did not find its cause; one fixed tag that moves shifts the alignment of all later entries.

Timing is too noisy for a regression test. `TestNoSizeDependsOnWhoSharesAMailbox` compares the bytes that each step allocates, which must be exactly equal.

## What it costs

Three waits in place of one. Each stage waits for the slowest of its pieces, about 65 ms with 60 shards, so a round is about 130 ms longer.

## The jitter against the noise

*Later:* these figures were measured after the sort became a radix sort.

`mix.TestLeakOfOnePair` times each step with and without one pair, from 128 to 262,144 mailboxes. The table gives the largest effect that it resolved, with its 95% interval.
The last column compares five timings of that effect, through the jitter, with what the noise reveals in a round at positions 1 and 2: `5 × (effect × L / 80 ms)²`. At position 3 nothing else uses that allowance.

| step | one pair | average over many pairs | jitter | share of a round's allowance |
|---|---|---|---|---|
| scatter | 220 ± 20 ns | at most 80 ± 45 ns | up to 80 ms | 80% |
| match | 79 ± 25 ns | at most 179 ± 18 ns | up to 80 ms | 53%, divided by the number of buckets, since the adversary does not know which bucket to time |
| replies | none resolved | at most 39 ± 4 ns | up to 80 ms | 2.5% |

With five or more buckets the sum is under 93%. This is an estimate from one machine, and not a proof. Above about 4,000 mailboxes a single pair is resolved only to between 3 µs and 1.7 ms, and no effect recurred in three runs.
For those sizes we rely on the average, and on `mix.TestNoSizeDependsOnWhoSharesAMailbox`.

## The rules today

**At positions 1 and 2,** a bucket's work follows from its public length, [as far as we can measure](one-shard-per-onion.md). Copying still takes a little longer for a fuller cell.

**At position 3,** three steps touch mailboxes: scattering a shard, matching a bucket, and putting a shard's answers in order. A corrupt position 2 can put two chosen onions in one shard, round after round,
and can add onions of its own to bring a count to any value. Three rules limit what it learns.

1. **No size or threshold depends on a secret count.** Every table and buffer is sized from public numbers, and is written in full. The steps are not constant-time.
2. **Each of the three steps is followed by a jitter:** a new random wait of `dice(80 ms)`, before any result or error leaves.
3. **At most five workers compute one piece,** each of them once. So the adversary gets at most five timings of a step.

The largest repeatable effect of one pair in `mix.TestLeakOfOnePair` is 220 ns. With five or more buckets, five timings of each step through the jitter then reveal under 93% of what the noise does in a round at positions 1 and 2.
That is [an estimate from one machine](secret-counts.md#the-jitter-against-the-noise), and not a proof. Above about 4,000 mailboxes it rests on the average over many pairs.
