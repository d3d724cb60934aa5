// Package privacy is a differential privacy accountant. It computes how much k rounds of a position's
// noise can tell about one line, or a group of lines. docs/privacy.md argues that
// a round shows at worst one draw of noise.Sample, shifted by the group's size or
// not; this package composes that pair of distributions. Knocks hide behind a second,
// much smaller draw, and so have a budget of their own.
//
// Every approximation, floating-point rounding included, is pessimistic: the
// true δ is never above the one reported. At the default settings that costs
// about 0.1% of the rounds. Everything here is pure.
package privacy

//go:generate go run ./plot ../../../docs/privacy.svg

import (
	"errors"
	"fmt"
	"math"
	"math/bits"

	"github.com/harborline/deaddrop/internal/protocol/noise"
)

// The range of questions that the accountant answers.
const (
	MaxRounds  = 1 << 40
	MaxEpsilon = 20
	MinDelta   = 1e-15
	MaxGroup   = 1_000_000
)

// An Accountant composes one distribution. It caches results, and is not safe for concurrent use.
type Accountant struct {
	powers []*ratios // powers[i] is 2^i rounds
}

// New accounts for group lines that change together, under one honest position.
func New(dist noise.Distribution, group int) *Accountant { return forSampler(dist.L, group) }

// forSampler composes dice(n) against itself moved up by group.
func forSampler(n, group int) *Accountant {
	// The distribution's Fisher information is about 42/n².
	shift := float64(group) / float64(n)
	round := newTally(42 * shift * shift)
	for x := range n + 1 {
		p := pmf(n, x)
		round.add(pmf(n, x-group)/p, p)
	}
	return &Accountant{[]*ratios{round.finish(1)}}
}

// pmf is the probability that noise.Sample(n) returns x: three of the seven
// integers lie below the median, and three above.
func pmf(n, x int) float64 {
	if x < 0 || x > n {
		return 0
	}
	below, above, all := float64(x), float64(n-x), float64(n)
	return 140 * (below + 1) * (below + 2) * (below + 3) * (above + 1) * (above + 2) * (above + 3) /
		((all + 1) * (all + 2) * (all + 3) * (all + 4) * (all + 5) * (all + 6) * (all + 7))
}

func (a *Accountant) power(i int) *ratios {
	for len(a.powers) <= i {
		last := a.powers[len(a.powers)-1]
		a.powers = append(a.powers, compose(last, last))
	}
	return a.powers[i]
}

// after composes the short spans first, while the grid is still fine.
func (a *Accountant) after(rounds int64) *ratios {
	rest := uint64(rounds)
	all := a.power(bits.TrailingZeros64(rest))
	for rest &= rest - 1; rest != 0; rest &= rest - 1 {
		all = compose(all, a.power(bits.TrailingZeros64(rest)))
	}
	return all
}

// Delta is the δ of 1 to MaxRounds rounds.
func (a *Accountant) Delta(rounds int64, epsilon float64) float64 {
	return a.after(rounds).delta(epsilon)
}

// Epsilon is the least ε that covers 1 to MaxRounds rounds, or +Inf if none up
// to MaxEpsilon does.
func (a *Accountant) Epsilon(rounds int64, delta float64) float64 {
	return a.after(rounds).epsilon(delta)
}

func (r *ratios) epsilon(delta float64) float64 {
	switch {
	case r.delta(0) <= delta:
		return 0
	case r.delta(MaxEpsilon) > delta:
		return math.Inf(1)
	}
	low, high := 0.0, float64(MaxEpsilon)
	for range 60 {
		if mid := (low + high) / 2; r.delta(mid) <= delta {
			high = mid
		} else {
			low = mid
		}
	}
	return high
}

// Rounds is the most rounds that are covered, to within a part in 8,000, from
// none up to MaxRounds.
func (a *Accountant) Rounds(epsilon, delta float64) int64 {
	var covered int64
	for try := int64(1); try <= MaxRounds && a.Delta(try, epsilon) <= delta; try *= 2 {
		covered = try
	}
	for step := covered / 2; step > covered>>14 && covered < MaxRounds; step /= 2 {
		if a.Delta(covered+step, epsilon) <= delta {
			covered += step
		}
	}
	return covered
}

// A Budget is a claim: under a position with this mean noise, so many rounds of
// a group of lines are (ε, δ)-private. Each Solve method replaces one field with
// the best value that the others allow.
type Budget struct {
	Noise   int     `json:"noise"`
	Epsilon float64 `json:"epsilon"`
	Delta   float64 `json:"delta"`
	Rounds  int64   `json:"rounds"`
	Group   int     `json:"group"`
}

// Accountant checks every field, and returns the accountant for the budget's
// noise and group.
func (b Budget) Accountant() (*Accountant, error) {
	dist, err := noise.ForMean(b.Noise)
	switch { // written so that NaN fails
	case err != nil:
		return nil, err
	case !(b.Epsilon >= 0 && b.Epsilon <= MaxEpsilon):
		return nil, fmt.Errorf("epsilon %v is not between 0 and %d; try 0.693, which is ln 2", b.Epsilon, MaxEpsilon)
	case !(b.Delta >= MinDelta && b.Delta < 1):
		return nil, fmt.Errorf("delta %v is not from %v to below 1; try 1e-4", b.Delta, MinDelta)
	case b.Rounds < 1 || b.Rounds > MaxRounds:
		return nil, fmt.Errorf("rounds %d is not between 1 and %d", b.Rounds, int64(MaxRounds))
	case b.Group < 1 || b.Group > MaxGroup:
		return nil, fmt.Errorf("group %d is not between 1 and %d", b.Group, MaxGroup)
	}
	return New(dist, b.Group), nil
}

// SolveRounds finds the most rounds, which may be none.
func (b *Budget) SolveRounds() (*Accountant, error) {
	b.Rounds = 1
	a, err := b.Accountant()
	if err == nil {
		b.Rounds = a.Rounds(b.Epsilon, b.Delta)
	}
	return a, err
}

// SolveEpsilon finds the least ε.
func (b *Budget) SolveEpsilon() (*Accountant, error) {
	b.Epsilon = 0
	a, err := b.Accountant()
	if err != nil {
		return nil, err
	}
	b.Epsilon = a.Epsilon(b.Rounds, b.Delta)
	if b.Epsilon > MaxEpsilon {
		return nil, fmt.Errorf("no epsilon up to %d covers that; try more noise, fewer rounds or a larger delta", MaxEpsilon)
	}
	return a, nil
}

// SolveNoise finds the least noise, to within a part in a thousand.
func (b *Budget) SolveNoise() (*Accountant, error) {
	var enough *Accountant
	// The answer is above low and at most high. Neither has been tried at first.
	low, high := noise.MinMean-1, noise.MaxMean+1
	for high-low > max(1, low/1000) {
		b.Noise = max(low+1, int(math.Sqrt(float64(low)*float64(high))))
		a, err := b.Accountant()
		if err != nil {
			return nil, err
		}
		if 2*float64(b.Rounds)*overflow > b.Delta {
			break // noise does not help with that
		}
		if a.Delta(b.Rounds, b.Epsilon) <= b.Delta {
			high = b.Noise
			enough = a
		} else {
			low = b.Noise
		}
	}
	if enough == nil {
		return nil, errors.New("no noise that a network can ask for covers that; try fewer rounds, or a larger epsilon or delta")
	}
	b.Noise = high
	return enough, nil
}
