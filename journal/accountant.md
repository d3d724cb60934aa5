# The accountant

**The problem.** One round's privacy loss has a deviation of 4.5 × 10⁻⁵ and tails out to 1.4, and 25 million rounds must be added up,
tightly, never optimistically, in seconds. In earlier measurements a float64 FFT returned nonsense at that size, and rounding losses up
to a grid was useless.

**Options.**

1. *FFT in extended precision on an even grid*, as in the earlier measurements. Go has no such type, the grid grows with L (which may be
   48 million), and an FFT's errors are absolute and of either sign. Rejected on paper.
2. *Inverting the moment generating function along a contour.* Fast for many rounds, but the heavy tails need a cut-off and a second
   method for few. Rejected on paper.
3. *The central limit.* Nearly right here, and not a bound.
4. *Squaring by direct convolution, on a grid that widens as the law does.* Chosen. After each product, every likelihood ratio is split
   between its two neighbours on a grid of one or two thousand points, evenly spaced near the middle and geometrically further out. That can
   only raise δ. Ratio 0 is a grid point, so the edge of the range needs no special case. All terms are positive and summed with
   compensation, so a round adds a relative error under 2⁻⁴⁶ (4 × 10⁻⁷ in all), which is charged to both ε and δ.

Cell overflow, (1 + e^ε) × 2⁻⁵² a round, is charged to δ as well. It is nothing at δ = 10⁻⁴, but allows only about 2 million rounds for each 10⁻⁹ of δ.

**Expected and obtained.** Expected figures are earlier measurements; `figures_test.go` holds each within 2%. Rounds at ε = ln 2, δ = 10⁻⁴:

| | expected | obtained |
|---|---|---|
| **median of 7, L = 145,000** | 25,733,292 | **25,714,688** (−0.07%) |
| L = 72,500 | 6,433,323 | 6,429,696 |
| L = 14,500 | 257,332 | 257,328 |
| L = 7,250 | 64,333 | 64,332 |
| median of 9 | 22.5M | 22,501,376 |
| median of 5 | 26.9M | 26,923,008 |
| least Fisher information, central limit | 27.4M | 27,403,165 |
| Vuvuzela's theorems, b = 7,300 | 68,888 | 68,888 |
| Laplace, tuned (b = 6,600), composed tightly | 260,000 | 260,672 |
| Gaussian, independent, tuned (σ = 21,750) | 2,950,000 | 2,953,216 |
| Gaussian pairs, σ = 13,500, shared total | 5,960,000 | 5,959,168 |

| ε, expected / obtained | a day | 30 days | a year | ten years |
|---|---|---|---|---|
| δ = 10⁻⁴ | 0.0032 / 0.00322 | 0.0269 / 0.02689 | 0.114 / 0.1142 | 0.419 / 0.4192 |
| δ = 10⁻⁶ | 0.0072 / 0.00719 | 0.0452 / 0.04524 | 0.173 / 0.1726 | 0.591 / 0.5911 |

The earlier figures do not say how the rival laws end at zero, so we ran both ways, over a dozen scales each and in both directions.
The two independent rows match when a negative draw counts as 0, as in Vuvuzela; the scales above were the best of those scans. Drawing
again instead is kinder to them: at least 619,000 rounds for Laplace and 4.4 million for the Gaussian, both still rising at the end of the
scan. The Gaussian pairs row matches when drawn again within 0..L. Vuvuzela's own theorems give 71,782 rounds with the best scale, and
the command prints that too.

**Other checks.** The pmf equals an exhaustive count of `noise.Dice` for n up to 11, and passes a chi-squared test against `Law.Draw` at full
size. δ is never under, and within 1% of, exact integer composition of up to five rounds with shifts of either sign. For a leaning coin,
whose δ is a binomial sum, it is never under and within 3% after 25 million rounds.

**Time**, on one core of a busy machine: 0.4 s for rounds, 0.3 s for ε, 3.4 s for noise. The slowest seen was 17 s, to find that even the
largest noise is too little for 10¹¹ rounds.

**What went wrong.**

- We first composed from the highest bit of k down. Each small factor then cost a full coarse regridding: 25,699,392 rounds, and δ 7%
  too high in the coin's tail. Lowest bit first fixed it.
- The first table said "an observer's odds at most double, apart from a chance of δ". That is false: by the normal approximation, the
  chance that they more than double is 1 in 600 after 24 years, sixteen times δ. The table now says what (ε, δ) does bound: how many talkers a
  method can catch for a given share of false accusations.

## Why the composition holds

- **Both directions.** p(x) = p(L−x), so a shift up and a shift down are equally hard to detect, and so are the two orders of A and B.
- **Smaller shifts.** p is log-concave, so the best test for any shift is a threshold, and it does no worse on a larger one. A shift of
  exactly g is the worst that g lines can do.
- **The ends of the range.** If `pairs` is 0 or L, one scenario is ruled out for certain. That has a probability of about
  840 / L⁴ a round, or 5 × 10⁻¹¹ in 24 years, and is counted in δ. With little noise it is most of δ.
- **Adaptivity.** The adversary picks H, and so the shift and its sign, knowing all earlier rounds; people may react to their messages.
  But each round's `pairs` is drawn afresh and unseen until its input is logged, also when rounds overlap, and whatever the choice the
  round is no easier than "p against p shifted". Such a *dominating pair* composes under adaptive choice (Zhu, Dong and Wang, AISTATS
  2022, theorem 10). So k rounds are bounded by k independent draws: `δ(ε) = E[max(0, 1 − e^ε × Π p(xᵢ−g)/p(xᵢ))]`.
- **Overflow.** A padded cell overflows with probability under 2⁻⁵² a round at the honest position, for any input. That is visible, and
  may depend on secrets, so it adds `(1 + e^ε) × k × 2⁻⁵²` to δ: 2 × 10⁻⁸ in 24 years. It is counted too.
