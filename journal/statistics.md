# Statistical tests

**The problem.** A chain with a leaky shuffle or thin noise delivers every message. `internal/lab/stats` holds two positions'
keys, runs the third, and checks what those keys reveal. Such tests must never fail by chance, and must fail when they should.

**How a check decides.** A chi-square tail is an approximation, and least trustworthy as far out as we need it. So every check
counts one event and applies the Chernoff bound at 10⁻¹⁵. A run makes about 35,000 checks, so a false alarm has probability
under 10⁻⁹, whatever the seeds. The price is power: a coin must be off by about 0.17 in 600 rounds, or 0.07 in 4,000 onions.
Where an exact check exists it is used instead: one secret gives the same counts at every load; sizes are equal to the byte.

**Real processes.** Comparing byte totals does not work. The public lengths are new each round, and a busy machine repeats
calls; a randomisation test would be valid, but needs some 60 rounds to reach 10⁻⁹. Instead a wiretap on every link opens TLS
and counts its records on the real sender's side, and each message (about 4,700 calls a run) must have the length that public
numbers predict. Routes, JSON fields and log attributes are listed, and a new one fails until somebody judges it public. One run:

| round | onions into position 3 | TLS bytes of the 69 pieces | bytes between etcd members |
|---|---|---|---|
| 40 silent | 638, 654 | 1,580,216; 1,597,882 | 221,163; 209,112 |
| 40 talking | 637, 636 | 1,581,954; 1,578,229 | 207,508; 209,995 |
| no clients | 597 | 1,493,396 | 203,958 |

## Each test bites

Each defence was taken out by hand in a scratch copy. Only the likely tests were run, and each row also fails with the fewer
samples of `-short`. *Uniform*, *large* and *seed* are the
tests in `shuffle_test.go`, *law* and *fixed* those in `noise_test.go`, and the rest are named by their files.

| taken out | fails | one of the findings |
|---|---|---|
| shuffle is local to each shard | uniform, large | neighbours leave by one shard: 4,000 of 4,000, want 571 |
| the gather does not sort | uniform, large, seed | onion 0 comes first: 123 of 600, want 50 |
| input order kept within each 16th of the tags | large, seed | output neighbours came in that order: 2,923 of 4,000 |
| shuffle key is constant | uniform | onion 0 comes first: 600 of 600 |
| shuffle key is a hash of the round's number | uniform | onion 0 comes first: 0 of 600 |
| shuffle key is the key set's hash; the plan's | large | place follows that HMAC: 4,000 of 4,000 |
| shuffle key is another hash of public values | seed | not in order under the seed's key |
| noise key is a hash of public values | seed | no noise onion from the seed's stream |
| cells are not padded | sizes, links | 10,568 bytes when all talk, 10,120 otherwise |
| back cells are not padded | sizes | 6,952 and 6,312 |
| padding follows the split | sizes | 18,216 and 16,168 |
| less noise with more clients | fixed | 0 singles among 300 clients, 30 among none |
| no noise in an empty shard | fixed, law, links | 0 noise onions, and the least is 58 |
| no noise at position 3 | fixed, law | the same |
| a narrower law (median of 15) | law | 2,739 of 3,000 draws below a point, want 2,553 |
| the public total is tied to the split | law | 511 of 3,000 draws in a corner, want 260 |
| noise has zero bodies | disguise | bit 0 set: 1,020 of 2,000 clients, 0 of 3,448 noise |
| one bit of the noise body is fixed | disguise | bit 767 set: 998 of 2,000, 0 of 3,448 |
| noise comes last | disguise, uniform, large | in the last shard: 0 of 2,000, 2,302 of 3,448 |
| a noise pair stays together | disguise | within a tenth of the output: 184 of 1,000, 1,095 of 1,292 |
| noise shares an ephemeral key; has one key in every round | disguise | 4,733; 4,349 mailboxes repeat 16 bytes |
| noise keys have a random high bit | disguise | bit 255 set: 0 of 2,000, 1,808 of 3,448 |
| noise keys have mixed order | disguise | prime order: 2,000 of 2,000, 0 of 3,448 |
| one body key for both directions | disguise | a bit of the bodies' XOR set: 0 of 1,000, 713 of 1,478 |
| the count of pairs is in the plan record | links | a field that is not public |
| an HTTP header follows how full a cell is | links | the head's length varies |
| pairs are logged, as an attribute; in the message | links | not public; rounds log different lines |

**What the first version missed.** A shuffle keyed by an unforeseen hash of public values passed everything, as it must: from
outside it is uniform, new each round and worthless. The *seed* test was added for that, and holds the secret. With a fifth of
the samples three other rows passed too, so the two cheapest tests now keep all theirs under `-short`, and *large* also looks
at neighbours in the output. With nothing taken out, no test has failed.

**Not covered.** The etcd links are counted but not opened, and nothing is asserted about them. Position 3's noise never leaves
it, so it is counted in its cells. The clients here are the test's own; `client` has its own test of the wire.

## Timing

Lengths say nothing, but the adversary can time the links too. We timed `mix` alone at full size: 32 shards, 2.6 million onions,
300,000 noise, two threads, already peeled. Cases ran interleaved in random order, on a 32-core machine with a load of 65 to 140.
This was before copies were set aside ahead of peeling. Differences are medians of paired runs, with 95% intervals.

| step | runs | median (IQR), ms | change | difference, ms |
|---|---|---|---|---|
| make a shard's noise, position 2 | 21 | 528 (132) | all singles to all pairs | −3.8 [−9.1, +50] |
| the same, position 3 | 301 | 2.76 (0.19) | the same | 0.00 [−0.01, +0.01] |
| scatter a shard, position 3 | 201 | 61 (15) | none | −0.4 [−1.8, +0.5] |
| | | | its noise, all singles to all pairs | −0.3 [−1.5, +0.5] |
| | | | all talk, partners in any shard | +0.7 [−0.4, +1.5] |
| | | | all talk, partners in this shard | +1.2 [−0.3, +2.0] |
| scatter a shard of noise alone | 1,001 | 4.6 (1.6) | another secret only | +0.03 [0.00, +0.07] |
| | | | all singles to all pairs | −0.07 [−0.10, −0.04] |
| match and return a bucket | 201 | 27 (10) | none | +0.1 [−0.3, +0.5] |
| | | | 10% talk | +0.3 [+0.1, +0.6] |
| | | | 50% talk | +2.9 [+2.5, +3.4] |
| | | | all talk | +3.7 [+3.5, +4.0] |
| | | | 72,500 noise pairs to none; to 145,000 | −0.2 [−0.5, +0.1]; +0.1 [−0.2, +0.4] |

Making noise does not move. **The match takes about 120 ns longer for each pair**, so timing shows roughly what share of clients
talk. Noise pairs meet in the same buckets as real ones, so to first order that is the noised count, which a corrupt last
position would see anyway.

**The scatter is the weak place.** A pair inside one shard moves it by some 15 to 30 ns (under 50; barely resolved, and the two
experiments differ in sign). No noise covers that: noise pairs fill the first shards, and a corrupt position 2 can put two
suspects alone in the last. Spreading the pairs evenly would not help, since the other shards would then give the split away.
The law hides one pair as well as a Gaussian with σ = 22,400 pairs would. So an adversary who can time that step to about
0.3 to 0.7 ms learns as much in a round as the noise lets through, and at 0.1 ms it learns 10 to 45 times as much. Here the
jitter was about 1.2 ms with no network at all; a quiet machine will have less. This is arithmetic, not an attack that we ran.
*Later:* the pairs are dealt to all shards in turn (4e9927e, [noise.md](noise.md)). We still rely on the delay below, and not on them.

Sorting and folding cannot be made equal to the nanosecond in Go, so the last position now holds each shard's cells for
`dice(80 ms)` (`worker/pieces.go`, `dawdle`), which is as good as σ = 12 ms: one look at 30 ns tells 0.3% of what the noise lets through
in a round. Our first idea was to derive the delay from the round's secret, so that stand-ins give no second sample. That is worse: the
adversary offers two workers the same shard with and without the suspects, and equal delays cancel. So it is drawn afresh each time.
The adversary can have at most five shards peeled by each of 60 workers, which is 88% of a round's allowance; and when the last position
is the honest one, nothing else spends it. It costs about 60 ms of latency. This too is arithmetic: it has not been tried on real links,
and it does nothing if something else shows when a worker is busy.
*Later:* the effect could be far larger than 30 ns, and the wait now follows every step ([secret-counts](secret-counts.md)).
