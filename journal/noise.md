# The noise law

**The problem.** With the last position corrupt, the adversary sees how many mailboxes had one access and how many had two.
One user's choice moves those by (0, 0) or ±(−2, +1). The noise must hide that for years of 30 s rounds, with 300,000 onions
a position.

**Options.** Rounds covered at ε = ln 2, δ = 10⁻⁴, all from earlier measurements:

| law | rounds |
|---|---|
| Laplace, singles and pairs drawn independently, by Vuvuzela's theorems | 68,888 |
| the same with a tuned scale, composed tightly | 260,000 |
| Gaussian, independent | 2,950,000 |
| Gaussian pairs, with a shared total | 5,960,000 |
| median of 9 / **7** / 5, with a shared total | 22.5M / **25.73M** / 26.9M |
| the limit for that range | 27.4M |

Independent draws waste noise on a direction in which no user can move the counts. The shared total spends it all along the
one line that matters. Five covers 5% more rounds than seven, but its tails are heavier, which costs at smaller δ.

**In the code.**

- `L = ⌊29 × mean / 60⌋` and `E = 2 × (mean − 2L)`, so the mean is exact for any setting. At 300,000 they were 145,000 and 20,000;
  [fake knocks](knock-noise.md) have since taken 2,000 of E.
- Sampling uses `crypto/rand.Int` and nothing else: no floats, and no tail to clip.
- The counts are stored in the secret at fixed width, not derived from its seed. A later change to the sampler then cannot
  change a logged round.
- Noise onions are numbered across the position, and dealt to the shards two at a time, so a shard's count follows from the public
  total. (At first each shard took one range. Then the first shards had only pairs and the last only singles, so the noise covered
  nothing of a shard's timing.) Giving each
  shard its own pairs and singles would have made its load depend on the split.
- A pair's second onion takes its partner's mailbox by a constant-time copy, so that pairs and singles cost the same.
- The least mean is 60. There is no way to ask for none.

The law is our own, and has had no outside review.
