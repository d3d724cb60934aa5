// Package noise is the law of a position's cover traffic.
//
// One user's choice moves the counts of mailboxes with (one, two) accesses by
// (0, 0) or ±(-2, +1), so the noise is spent along that line:
//
//	pairs   = dice(L)
//	singles = 2 × (L - pairs) + dice(E)
//
// The total is public. The split into pairs and singles is the secret. Sampling
// is exact: integers only, and no tail is clipped. The law is this project's
// own, and has had no outside review.
package noise

import (
	"crypto/rand"
	"fmt"
	"io"
	"math/big"
	"slices"
)

// The range of a position's mean total. The least is enough to run on, and far
// too little to hide behind.
const (
	MinMean = 60
	MaxMean = 100_000_000
)

// Draws is how many distinct integers Dice takes the median of.
const Draws = 7

// A Law is the two ranges that noise is drawn from.
type Law struct{ L, E int }

// ForMean gives 29/60 of the mean to L, and sets E so that the mean is exact.
func ForMean(mean int) (Law, error) {
	if mean < MinMean || mean > MaxMean {
		return Law{}, fmt.Errorf("noise %d is not between %d and %d", mean, MinMean, MaxMean)
	}
	l := int(int64(mean) * 29 / 60)
	return Law{L: l, E: 2 * (mean - 2*l)}, nil
}

// Max is the largest total that the law can draw.
func (l Law) Max() int { return 2*l.L + l.E }

// Counts is one draw. The fields have a fixed width, so that no length tells
// the split.
type Counts struct{ Pairs, Singles uint32 }

// Format keeps the split out of logs.
func (Counts) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// Total is the number of noise onions.
func (c Counts) Total() int { return 2*int(c.Pairs) + int(c.Singles) }

// Allows reports whether the law can draw c.
func (l Law) Allows(c Counts) bool {
	return int(c.Pairs) <= l.L && c.Total() >= 2*l.L && c.Total() <= l.Max()
}

// Draw samples one round's noise.
func (l Law) Draw(random io.Reader) (Counts, error) {
	pairs, err := Dice(random, l.L)
	if err != nil {
		return Counts{}, err
	}
	extra, err := Dice(random, l.E)
	if err != nil {
		return Counts{}, err
	}
	return Counts{Pairs: uint32(pairs), Singles: uint32(2*(l.L-pairs) + extra)}, nil
}

// Dice returns a number in 0..n with the beta-binomial(n, 4, 4) law: the median
// of seven distinct uniform integers from 0..n+6, less three.
func Dice(random io.Reader, n int) (int, error) {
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
