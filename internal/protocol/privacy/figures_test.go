// The package has no goroutines, and the race detector makes these sums take minutes.
//go:build !race

package privacy

import (
	"math"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/noise"
)

// These are the figures that the noise distribution was chosen by (journal/noise.md). They
// came from another program, which composed by FFT in extended precision.

func near(t *testing.T, what any, got, want float64) {
	t.Helper()
	t.Logf("%v: %.8g, expected %.8g (%+.2f%%)", what, got, want, 100*(got/want-1))
	if math.Abs(got/want-1) > 0.02 {
		t.Errorf("%v is over 2%% off", what)
	}
}

func covered(a *Accountant) float64 { return float64(a.Rounds(math.Ln2, 1e-4)) }

func TestFiguresForOurDistribution(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	for l, want := range map[int]float64{7250: 64_333, 14_500: 257_332, 72_500: 6_433_323, 145_000: 25_733_292} {
		got := covered(New(noise.Distribution{L: l}, 1))
		if near(t, l, got, want); got > want {
			t.Errorf("L = %d: more rounds than the tight figure", l)
		}
	}
	a := New(noise.Distribution{L: 145_000}, 1)
	for days, want := range map[float64][2]float64{1: {0.0032, 0.0072}, 30: {0.0269, 0.0452}, 365: {0.114, 0.173}, 3650: {0.419, 0.591}} {
		for i, delta := range []float64{1e-4, 1e-6} {
			near(t, [...]float64{days, delta}, a.Epsilon(int64(days*2880), delta), want[i])
		}
	}
	near(t, "a group of ten", covered(New(noise.Distribution{L: 145_000}, 10)), 25_733_292/100)
}

func TestVuvuzelasBound(t *testing.T) {
	paper := Vuvuzela(300_000, 1)
	if got := paper.Rounds(math.Ln2, 1e-4); got != 68_888 || paper.Mean != 150_000 || paper.Scale != 7300 {
		t.Errorf("%+v covers %d rounds", paper, got)
	}
	most := paper.TunedRounds(math.Ln2, 1e-4)
	if most < 68_888 || paper.Tuned(most, 1e-4).Epsilon(most, 1e-4) > math.Ln2 || paper.Tuned(most+1, 1e-4).Epsilon(most+1, 1e-4) <= math.Ln2 {
		t.Errorf("the two tunings disagree at %d rounds", most)
	}
}

// shifted is one draw from weights on 0..n, against the same moved by shift.
func shifted(n, shift int, weight func(x float64) float64) *ratios {
	var total node
	weights, variance := make([]float64, n+1), 0.0
	for x := range weights {
		weights[x] = weight(float64(x))
		total.add(weights[x])
	}
	ratio := func(x int) float64 {
		if x-shift < 0 || x-shift > n {
			return 0
		}
		return weights[x-shift] / weights[x]
	}
	for x, w := range weights {
		variance += w / total.sum * math.Pow(min(1, ratio(x)-1), 2)
	}
	t := newTally(variance)
	for x, w := range weights {
		t.add(ratio(x), w/total.sum)
	}
	return t.finish(1)
}

// independent draws singles and pairs apart, with half of the onions each. As in
// Vuvuzela, a negative draw counts as 0, so all the mass below lies there.
func independent(scale float64, density, below func(z float64) float64) *ratios {
	count := func(mean, scale float64, shift int) *ratios {
		return shifted(3*int(mean), shift, func(x float64) float64 {
			if x == 0 {
				return below(-mean / scale)
			}
			return density((x-mean)/scale) / scale
		})
	}
	round := compose(count(150_000, scale, -2), count(75_000, scale/2, 1))
	round.rounds = 1
	return round
}

func TestFiguresForOtherDistributions(t *testing.T) {
	effort.SkipUnlessFull(t)
	const l = 145_000
	rounds := func(round *ratios) float64 { return covered(&Accountant{[]*ratios{round}}) }
	laplace := func(z float64) float64 { return math.Exp(-math.Abs(z)) / 2 }
	gauss := func(z float64) float64 { return math.Exp(-z*z/2) / math.Sqrt(2*math.Pi) }
	gaussBelow := func(z float64) float64 { return math.Erfc(-z/math.Sqrt2) / 2 }
	median := func(draws int) float64 {
		return rounds(shifted(l, 1, func(x float64) float64 {
			w := 1.0
			for i := range draws / 2 {
				w *= (x + float64(i+1)) * (l - x + float64(i+1))
			}
			return w
		}))
	}
	for name, c := range map[string]struct {
		got  func() float64
		want float64
	}{
		// These two scales were the best of a scan; see journal/accountant.md.
		"Laplace":  {func() float64 { return rounds(independent(6600, laplace, laplace)) }, 260_000},
		"Gaussian": {func() float64 { return rounds(independent(21_750, gauss, gaussBelow)) }, 2_950_000},
		"Gaussian pairs": {func() float64 {
			return rounds(shifted(l, 1, func(x float64) float64 { return gauss((x - l/2) / 13_500) }))
		}, 5_960_000},
		"median of 9": {func() float64 { return median(9) }, 22.5e6},
		"median of 5": {func() float64 { return median(5) }, 26.9e6},
		// No distribution on a range of L has Fisher information under (2π/L)². In the limit
		// the loss is normal, with k times that as its variance.
		"least Fisher information": {func() float64 {
			mu := 1.0
			for gaussBelow(mu/2-math.Ln2/mu)-2*gaussBelow(-mu/2-math.Ln2/mu) > 1e-4 {
				mu *= 0.99999
			}
			return math.Pow(mu*l/(2*math.Pi), 2)
		}, 27.4e6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			near(t, name, c.got(), c.want)
		})
	}
}
