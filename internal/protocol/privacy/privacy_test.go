package privacy

import (
	"bytes"
	"math"
	"math/big"
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/noise"
)

// Below 256 each byte is one of the sampler's draws, so every set of draws can
// be counted. At full size the sampler is held to the distribution by a chi-squared test.
func TestThePMFMatchesTheSampler(t *testing.T) {
	effort.SkipUnlessFull(t)
	for n := range 12 {
		counts, total := make([]float64, n+1), 0.0
		for set := range uint(1) << (n + noise.Draws) {
			if bits.OnesCount(set) != noise.Draws {
				continue
			}
			var draws []byte
			for ; set != 0; set &= set - 1 {
				draws = append(draws, byte(bits.TrailingZeros(set)))
			}
			x, err := noise.Sample(bytes.NewReader(draws), n)
			if err != nil {
				t.Fatal(err)
			}
			counts[x]++
			total++
		}
		for x, count := range counts {
			if math.Abs(pmf(n, x)*total/count-1) > 1e-14 {
				t.Errorf("pmf(%d) gave %d in %v of %v cases, and the accountant has %v", n, x, count, total, pmf(n, x))
			}
		}
	}

	const draws, bins = 100_000, 20
	dist, random := noise.Distribution{L: 145_000, E: 20_000}, rand.NewChaCha8([32]byte{})
	var got, want [bins]float64
	for x := range dist.L + 1 {
		want[x*bins/(dist.L+1)] += draws * pmf(dist.L, x)
	}
	for range draws {
		c, err := dist.Draw(random)
		if err != nil {
			t.Fatal(err)
		}
		got[int(c.Pairs)*bins/(dist.L+1)]++
	}
	chi := 0.0
	for i := range bins {
		chi += (got[i] - want[i]) * (got[i] - want[i]) / want[i]
	}
	if chi > 51 { // one in 10,000, at 19 degrees of freedom
		t.Errorf("chi-squared is %.1f", chi)
	}
}

// exactDelta goes through every view in integers. Each round has its own shift,
// of either sign, and e^ε is odds.
func exactDelta(l int, shifts []int, odds *big.Rat) float64 {
	weight := func(x int) int64 {
		if x < 0 || x > l {
			return 0
		}
		return int64((x + 1) * (x + 2) * (x + 3) / 6 * ((l - x + 1) * (l - x + 2) * (l - x + 3) / 6))
	}
	times := func(a *big.Int, b int64) *big.Int { return new(big.Int).Mul(a, big.NewInt(b)) }
	excess, all := new(big.Int), new(big.Int)
	var walk func(round int, p, q *big.Int)
	walk = func(round int, p, q *big.Int) {
		if round < len(shifts) {
			for x := range l + 1 {
				walk(round+1, times(p, weight(x)), times(q, weight(x-shifts[round])))
			}
		} else if all.Add(all, p); p.Cmp(q) > 0 {
			excess.Add(excess, p.Sub(p, q))
		}
	}
	walk(0, odds.Denom(), odds.Num())
	delta, _ := new(big.Rat).SetFrac(excess, all).Float64()
	return delta
}

func TestAgainstExactComposition(t *testing.T) {
	for _, c := range []struct {
		l, group int
		shifts   []int
		tight    bool
	}{
		{400, 1, []int{1}, true},
		{400, 7, []int{-7}, true},
		{80, 1, []int{1, -1}, true},
		{80, 3, []int{3, 3}, true},
		{20, 1, []int{1, -1, 1}, true},
		{29, 30, []int{30}, true},
		{5, 1, []int{1, 1, -1, 1, -1}, true},
		{20, 3, []int{1, -3, 2}, false}, // a group that uses less than it may
		{20, 1, []int{1, 0, -1}, false},
	} {
		a := New(noise.Distribution{L: c.l}, c.group)
		for _, odds := range []*big.Rat{big.NewRat(1, 1), big.NewRat(11, 10), big.NewRat(2, 1), big.NewRat(9, 1)} {
			f, _ := odds.Float64()
			got, want := a.Delta(int64(len(c.shifts)), math.Log(f)), exactDelta(c.l, c.shifts, odds)
			if got < want || c.tight && got > want*1.01+1e-14 {
				t.Errorf("L = %d, shifts %v, odds %v: δ = %g, exactly %g", c.l, c.shifts, odds, got, want)
			}
		}
	}
}

// A coin that leans one way or the other has a binomial loss, so its δ is known
// for any number of rounds. This is where rounding errors would show.
func TestAgainstACoinOverManyRounds(t *testing.T) {
	t.Parallel()
	const rounds, lean = 25_000_000, 3.0 / (1 << 17)
	heads, tails := (1+lean)/2, (1-lean)/2
	coin := newTally(4 * lean * lean)
	coin.add(tails/heads, heads)
	coin.add(heads/tails, tails)
	all := (&Accountant{[]*ratios{coin.finish(1)}}).after(rounds)

	for _, epsilon := range []float64{0, 0.1, math.Ln2, 1} {
		sum, total, mass := 0.0, 0.0, 1.0
		for h := rounds/2 - 30_000.0; h < rounds/2+30_000; h++ { // twelve deviations each way
			total += mass
			sum += mass * max(0, -math.Expm1(epsilon-(2*h-rounds)*2*math.Atanh(lean)))
			mass *= (rounds - h) / (h + 1) * heads / tails
		}
		want := sum/total + (1+math.Exp(epsilon))*rounds*overflow
		if got := all.delta(epsilon); got < want || got > 1.03*want {
			t.Errorf("ε = %v: δ = %g, exactly %g", epsilon, got, want)
		}
	}
}

func TestTheSolversAgree(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	b := Budget{Noise: 3000, Epsilon: math.Ln2, Delta: 1e-4, Group: 2}
	a, err := b.SolveRounds()
	if err != nil || a.Delta(b.Rounds, b.Epsilon) > b.Delta || a.Delta(b.Rounds+2, b.Epsilon) <= b.Delta {
		t.Fatalf("%+v is not the most rounds: %v", b, err)
	}
	e, n := b, b
	if _, err := e.SolveEpsilon(); err != nil || e.Epsilon > b.Epsilon || e.Epsilon < 0.995*b.Epsilon {
		t.Errorf("%+v, %v", e, err)
	}
	if a, err := n.SolveNoise(); err != nil || n.Noise < 2990 || n.Noise > 3003 || a.Delta(n.Rounds, n.Epsilon) > n.Delta {
		t.Errorf("%+v, %v", n, err)
	}
}

func TestWhatNoEpsilonHidesIsCounted(t *testing.T) {
	// The edge of the range, where one scenario is ruled out.
	if got, edge := New(noise.Distribution{L: 29}, 1).Delta(1, MaxEpsilon), 840.0/(33*34*35*36); got < edge || got > 1.001*edge {
		t.Errorf("δ = %g, and the edge has %g", got, edge)
	}
	// Overflow, whose price must not make a larger ε worse than a smaller.
	all, last := New(noise.Distribution{L: 145_000}, 1).after(1024), 1.0
	for epsilon := 0.0; epsilon <= MaxEpsilon; epsilon += 0.125 {
		delta := all.delta(epsilon)
		if delta < 2*1024*overflow || delta > last*(1+1e-9) {
			t.Errorf("δ(%v) = %g, after %g", epsilon, delta, last)
		}
		last = delta
	}
}
