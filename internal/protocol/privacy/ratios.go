package privacy

import (
	"math"
	"slices"
)

// Let P and Q be the distributions of the adversary's view in two scenarios, and r = Q/P the
// likelihood ratio of a view drawn from P. Then
//
//	δ(ε) = E[max(0, 1 - e^ε r)],
//
// and over independent rounds the ratios multiply. What is inside E is convex and
// falling in r, so δ can only rise if a ratio is lowered, or is split between two
// others with the same mean ("connect the dots", Doroshenko and others, 2022).
// Those two moves keep a distribution on a grid of a thousand or two points through any
// number of squarings.
//
// No FFT is used: all sums are of terms of one sign, so every error is relative,
// and small masses are as exact as large ones.

const (
	// gridStep is the spacing of losses, in standard deviations, near the middle.
	// Each composition adds about gridStep²/3 to the variance.
	gridStep = 0.0125
	// maxLoss is where the grid ends; beyond it lies only ratio 0.
	maxLoss = 40
	// Masses under tiny move to ratio 0, which keeps underflow away.
	tiny = 1e-40

	// rounding bounds the relative error that one round adds to any mass or ratio:
	// under 64 roundings to tally the round, and as many to compose it.
	rounding = 128 * 0x1p-53
	// overflow is the probability that a padded cell of the honest position overflows
	// in a round (mix.Shape.Slots). An overflow is visible, so it is charged to δ.
	overflow = 0x1p-52
)

// ratios is a distribution of the likelihood ratio that is no better than the true one.
type ratios struct {
	points   []point // by rising ratio; the first is 0, where one scenario is ruled out
	rounds   int64
	variance float64 // of the loss, roughly: it only places the grid
}

type point struct{ ratio, mass float64 }

// delta is an upper bound on δ(ε), overflow included.
func (r *ratios) delta(epsilon float64) float64 {
	// The extra rounds pay for the arithmetic in this function.
	slack := math.Exp(float64(r.rounds+64) * rounding)
	failure := float64(r.rounds) * overflow

	// Overflow costs (1 + e^ε) × failure. Past some ε that grows faster than the
	// rest falls, and the bound for that ε holds for all larger ones.
	odds := math.Exp(epsilon)
	slope := 0.0
	for _, p := range r.points {
		slope += p.mass * p.ratio
		if slope >= failure {
			odds = min(odds, max(1, 1/p.ratio))
			break
		}
	}
	sum := (1 + odds) * failure
	for _, p := range r.points {
		sum += p.mass * max(0, 1-odds/slack*p.ratio)
	}
	return min(1, sum*slack)
}

// compose is the distribution of a's rounds and b's together.
func compose(a, b *ratios) *ratios {
	t := newTally(a.variance + b.variance)
	for i, p := range a.points {
		others := b.points
		if a == b { // each pair once, at twice the mass
			t.add(float64(p.ratio*p.ratio), p.mass*p.mass)
			others = others[:i]
			p.mass *= 2
		}
		for _, q := range others {
			t.add(float64(p.ratio*q.ratio), p.mass*q.mass) // the conversion forbids a fused multiply
		}
	}
	return t.finish(a.rounds + b.rounds)
}

// A tally gathers masses onto a grid.
type tally struct {
	nodes    []node
	at       int // where the last ratio fell; the next is usually close
	variance float64
}

// A node sums with Kahan's compensation, so its error does not grow with the
// number of terms.
type node struct{ ratio, sum, excess float64 }

func (n *node) add(mass float64) {
	mass -= n.excess
	sum := n.sum + mass
	n.excess = (sum - n.sum) - mass
	n.sum = sum
}

// newTally spaces losses evenly within a deviation of zero and in proportion
// further out, since one round's tails reach ten thousand deviations.
func newTally(variance float64) *tally {
	scale := min(1, math.Sqrt(variance))
	half := int(math.Asinh(maxLoss/scale) / gridStep)
	t := &tally{nodes: make([]node, 1, 2*half+2), variance: variance}
	for i := -half; i <= half; i++ {
		t.nodes = append(t.nodes, node{ratio: math.Exp(scale * math.Sinh(float64(i)*gridStep))})
	}
	return t
}

// add splits a mass between the nodes on either side of its ratio.
func (t *tally) add(ratio, mass float64) {
	nodes, at := t.nodes, t.at
	if top := nodes[len(nodes)-1].ratio; ratio > top {
		ratio = top
	}
	for ratio < nodes[at].ratio {
		at--
	}
	for ratio > nodes[at+1].ratio {
		at++
	}
	low, high := &nodes[at], &nodes[at+1]
	mass /= high.ratio - low.ratio
	low.add(mass * (high.ratio - ratio))
	high.add(mass * (ratio - low.ratio))
	t.at = at
}

func (t *tally) finish(rounds int64) *ratios {
	points := []point{{}}
	lost := 0.0
	for _, n := range t.nodes[1:] {
		if n.sum < tiny {
			lost += n.sum
		} else {
			points = append(points, point{n.ratio, n.sum})
		}
	}
	points[0].mass = t.nodes[0].sum + 2*lost // doubled, which more than covers this sum's rounding error
	return &ratios{slices.Clip(points), rounds, t.variance}
}
