// Package noise is the probability distribution of a position's cover traffic.
//
// One user's choice changes the counts of mailboxes with (one, two) accesses by
// (0, 0) or ±(-2, +1), so most of the noise varies in that direction. With dice(n)
// for the beta-binomial draw that Sample makes:
//
//	pairs   = dice(L)
//	knocks  = dice(K)
//	singles = 2 × (L - pairs) + (K - knocks) + dice(E)
//
// A knock takes the place of a single access, and so does a fake one. The total
// is public. Its split into pairs, knocks and singles is the secret. The three
// draws are independent and exact: integers only, and no tail is clipped. The
// distribution is this project's own, and has had no outside review.
package noise

import (
	"crypto/rand"
	"fmt"
	"io"
	"math/big"
	"slices"
)

// The range of a position's mean total. The minimum is enough for tests, and far
// too little for privacy.
const (
	MinMean = 60
	MaxMean = 100_000_000
)

// Draws is how many distinct integers Sample takes the median of.
const Draws = 7

// A Distribution is the three ranges that noise is drawn from. A round has up to L pairs and
// up to K fake knocks. Singles bring its total to 2×L+K, plus up to E more.
type Distribution struct{ L, K, E int }

// ForMean gives 29/60 of the mean to L and 1/300 to K, and sets E so that the
// mean is exact.
func ForMean(mean int) (Distribution, error) {
	if mean < MinMean || mean > MaxMean {
		return Distribution{}, fmt.Errorf("noise %d is not between %d and %d", mean, MinMean, MaxMean)
	}
	l, k := int(int64(mean)*29/60), max(1, mean/300)
	return Distribution{L: l, K: k, E: 2 * (mean - 2*l - k)}, nil
}

// Min is the smallest total that the distribution can draw.
func (l Distribution) Min() int { return 2*l.L + l.K }

// Max is the largest total that the distribution can draw.
func (l Distribution) Max() int { return l.Min() + l.E }

// Counts is one draw. The fields have a fixed width, so that no length reveals
// the split.
type Counts struct{ Pairs, Knocks, Singles uint32 }

// Format keeps the split out of logs.
func (Counts) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// Total is the number of noise onions.
func (c Counts) Total() int { return 2*int(c.Pairs) + int(c.Knocks) + int(c.Singles) }

// Allows reports whether the distribution can draw c.
func (l Distribution) Allows(c Counts) bool {
	return int(c.Pairs) <= l.L && int(c.Knocks) <= l.K && c.Total() >= l.Min() && c.Total() <= l.Max()
}

// Draw samples one round's noise.
func (l Distribution) Draw(random io.Reader) (Counts, error) {
	var drawn [3]int
	for i, n := range [...]int{l.L, l.K, l.E} {
		var err error
		drawn[i], err = Sample(random, n)
		if err != nil {
			return Counts{}, err
		}
	}
	pairs, knocks, extra := drawn[0], drawn[1], drawn[2]
	return Counts{uint32(pairs), uint32(knocks), uint32(2*(l.L-pairs) + l.K - knocks + extra)}, nil
}

// Sample returns a number in 0..n with the beta-binomial(n, 4, 4) distribution: the median
// of seven distinct uniform integers from 0..n+6, less three.
func Sample(random io.Reader, n int) (int, error) {
	limit := big.NewInt(int64(n + Draws))
	drawn := make([]int, 0, Draws)
	for len(drawn) < Draws {
		v, err := rand.Int(random, limit)
		if err != nil {
			return 0, fmt.Errorf("draw noise: %w", err)
		}
		if !slices.Contains(drawn, int(v.Int64())) {
			drawn = append(drawn, int(v.Int64()))
		}
	}
	slices.Sort(drawn)
	return drawn[Draws/2] - Draws/2, nil
}
