package noise

import (
	"bytes"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

func choose(n, k int) int { return int(new(big.Int).Binomial(int64(n), int64(k)).Int64()) }

// everyDraw calls f with each sequence of Draws distinct values below limit, or
// with only the rising ones.
func everyDraw(limit int, rising bool, prefix []byte, f func([]byte)) {
	if len(prefix) == Draws {
		f(prefix)
		return
	}
	for v := range byte(limit) {
		if !slices.Contains(prefix, v) && (!rising || len(prefix) == 0 || v > prefix[len(prefix)-1]) {
			everyDraw(limit, rising, append(prefix, v), f)
		}
	}
}

// For so small an n each byte is one draw, so every case can be counted. The
// beta-binomial(n, 4, 4) distribution is C(k+3, 3) C(n-k+3, 3) / C(n+7, 7).
func TestSampleHasTheExactDistribution(t *testing.T) {
	for n := range 11 {
		counts, total := make([]int, n+1), 0
		everyDraw(n+Draws, n > 1, nil, func(draws []byte) {
			k, err := Sample(bytes.NewReader(draws), n)
			if err != nil {
				t.Fatal(err)
			}
			counts[k]++
			total++
		})
		for k, count := range counts {
			if count*choose(n+7, 7) != total*choose(k+3, 3)*choose(n-k+3, 3) {
				t.Errorf("n = %d: %d came %d times in %d", n, k, count, total)
			}
		}
	}
}

func TestSampleUsesRejectionSampling(t *testing.T) {
	// With n = 3, values from 10 up are out of range, and 9 is repeated.
	if k, err := Sample(bytes.NewReader([]byte{9, 9, 10, 11, 15, 8, 7, 6, 9, 5, 4, 3}), 3); k != 3 || err != nil {
		t.Errorf("got %d, %v", k, err)
	}
}

func TestNoRandomnessNoNoise(t *testing.T) {
	for n := range 3 * Draws {
		random := bytes.Repeat([]byte{0, 1, 2, 3, 4, 5, 6}, 3)[:n]
		if _, err := (Distribution{29, 1, 2}).Draw(bytes.NewReader(random)); err == nil {
			t.Errorf("drew from %d bytes", n)
		}
	}
}

func TestForMean(t *testing.T) {
	if dist, _ := ForMean(300_000); dist != (Distribution{145_000, 1000, 18_000}) {
		t.Errorf("got %+v", dist)
	}
	for _, mean := range []int{MinMean, 61, 3000, 14_999, MaxMean} {
		if dist, err := ForMean(mean); err != nil || dist.Min()+dist.Max() != 2*mean || dist.K < 1 || dist.E <= 0 {
			t.Errorf("mean %d: %+v, %v", mean, dist, err)
		}
	}
	for _, mean := range []int{-1, 0, MinMean - 1, MaxMean + 1} {
		if _, err := ForMean(mean); err == nil {
			t.Errorf("mean %d was accepted", mean)
		}
	}
}

// The total is public, so it must say nothing about the split.
func TestDrawAtFullSize(t *testing.T) {
	const draws = 20_000
	dist, random := Distribution{145_000, 1000, 18_000}, rand.NewChaCha8([32]byte{1})
	standard := func(v, n int) float64 {
		return (float64(v) - float64(n)/2) / math.Sqrt(float64(n)*float64(n+8)/36)
	}
	var got [9]float64
	for range draws {
		c, err := dist.Draw(random)
		if err != nil || !dist.Allows(c) {
			t.Fatalf("a draw that the distribution does not allow: %v", err)
		}
		p, k, e := standard(int(c.Pairs), dist.L), standard(int(c.Knocks), dist.K), standard(c.Total()-dist.Min(), dist.E)
		for i, v := range [...]float64{p, e, p*p - 1, e*e - 1, p * e, k, k*k - 1, k * p, k * e} {
			got[i] += v / draws
		}
	}
	for i, name := range []string{
		"mean of pairs", "mean total", "variance of pairs", "variance of the total", "correlation of pairs and the total",
		"mean of knocks", "variance of knocks", "correlation of knocks and pairs", "correlation of knocks and the total",
	} {
		if math.Abs(got[i]) > 0.04 {
			t.Errorf("the %s is off by %.3f", name, got[i])
		}
	}
}

func TestAllows(t *testing.T) {
	for c, want := range map[Counts]bool{
		{0, 0, 59}: true, {0, 1, 58}: true, {29, 1, 0}: true, {29, 0, 3}: true,
		{}: false, {0, 0, 58}: false, {29, 1, 3}: false, {30, 0, 0}: false, {1 << 31, 0, 59}: false, {0, 2, 58}: false,
	} {
		if (Distribution{29, 1, 2}).Allows(c) != want {
			t.Errorf("%d pairs, %d knocks and %d singles: want %v", c.Pairs, c.Knocks, c.Singles, want)
		}
	}
}

func TestTheSplitDoesNotPrint(t *testing.T) {
	if got := fmt.Sprintf("%v %+v %d", Counts{1, 2, 3}, &Counts{1, 2, 3}, Counts{1, 2, 3}); got != "[redacted] [redacted] [redacted]" {
		t.Error(got)
	}
}
