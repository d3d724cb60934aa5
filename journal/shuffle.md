# The shuffle

**The problem.** A position must permute millions of onions across its machines, while the adversary watches the links
between those machines. A shuffle within each shard leaves every onion among 1/S of the batch. Transfers whose size follows
the data show how many go where, and at the last position that depends on the secret split of the noise.

**Options for the permutation.**

1. *A seeded permutation of indexes.* Cell sizes could be exact, but copies of one onion land in different buckets, and
   replays must be removed before they reach a mailbox. That takes a second all-to-all exchange. Rejected on paper.
2. *A sorting network, or several passes with fixed cells.* No overflow, but two or more exchanges. Rejected on paper.
3. *Sort by a keyed hash of each result.* Chosen. One exchange; copies meet in one bucket; nobody can aim at a bucket. The
   price is padding.

**How much padding.** The exact binomial tail needs floating point, and Go may fuse multiply-adds on arm64. A stand-in that
rounded one slot differently would make cells that nobody accepts. Bernstein's inequality can be done in integers, and costs
a little more. For 2.6 million onions, with overflow under 2^-50 a round over all three positions (`mix_test.go` checks this
against the exact tail):

| shards | 16 | 32 | 48 | 64 | 128 |
|---|---|---|---|---|---|
| exact tail, earlier measurements | 8% | 18% | 27% | 37% | 80% |
| ours, positions 1 and 2 | 9% | 19% | 30% | 40% | 88% |
| ours, position 3 | 13% | 27% | 43% | 58% | 129% |

**Why position 3 pays more.** It tags by mailbox, so the two bodies of a pair travel together, and an attacker can arrange
that every mailbox in a shard is a pair. A crowd of any size folds into one flagged slot, so clumps are at most two.

We looked at one slot for each mailbox instead, holding the XOR of two bodies and a fingerprint of each (the fingerprints are
needed because a copy of one body may arrive in another shard). That has no clumps, but slots of 144 bytes instead of 113. At
32 shards it comes to 171 + 114 bytes an onion, there and back, against 144 + 122. Larger and harder to follow, so not built.

**Tags travel in the cells.** They are 16 of 224 bytes at position 1. The gather could recompute them, but on the critical
path.

**What is left.** Sorting and folding take time that depends on the data. The adversary can time the links, and we have not
bounded what that tells.
*Later:* it was measured, and the last position now blurs its scatter ([statistics.md](statistics.md#timing)). There is still no bound.
