package privacy

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// falseAlarm is the most that one check may fail by chance.
const falseAlarm = 1e-15

// takesManySamples skips a test except in a full run without the race detector. Its seeds
// are fixed, so with the detector it would find the same, ten times as slowly.
func takesManySamples(t *testing.T) {
	effort.SkipUnlessFull(t)
	if effort.Racing {
		t.Skip("run it without -race")
	}
}

// samples is n, or a fifth of it in a plain go test.
func samples(n int) int { return effort.Pick(n/5, n) }

// unlikely reports whether k hits in n trials of chance p lie outside the
// two-sided Chernoff bound. The bound also holds for draws without replacement.
func unlikely(k, n int, p float64) bool {
	divergence := 0.0
	if k > 0 {
		divergence += float64(k) * math.Log(float64(k)/(float64(n)*p))
	}
	if k < n {
		divergence += float64(n-k) * math.Log(float64(n-k)/(float64(n)*(1-p)))
	}
	return divergence > math.Log(2/falseAlarm)
}

// A tally counts events whose chance is known. The trials of one event must be
// independent; different events need not be.
type tally map[string]*count

type count struct {
	hits, trials int
	chance       float64
}

func (y tally) add(hit bool, chance float64, format string, args ...any) {
	name := fmt.Sprintf(format, args...)
	if y[name] == nil {
		y[name] = &count{chance: chance}
	}
	y[name].trials++
	if hit {
		y[name].hits++
	}
}

func (y tally) check(t *testing.T) {
	t.Helper()
	var failures []string
	for _, name := range slices.Sorted(maps.Keys(y)) {
		if c := y[name]; unlikely(c.hits, c.trials, c.chance) {
			failures = append(failures, fmt.Sprintf("%s: %d of %d, want about %.0f", name, c.hits, c.trials, c.chance*float64(c.trials)))
		}
	}
	report(t, failures, len(y))
}

func report(t *testing.T, failures []string, checks int) {
	t.Helper()
	if checks == 0 {
		t.Error("nothing was checked")
	}
	for _, f := range failures[:min(len(failures), 5)] {
		t.Error(f)
	}
	t.Logf("%d of %d checks failed", len(failures), checks)
}

func TestTheFalseAlarmRateIsCloseToItsBound(t *testing.T) {
	for _, n := range []int{100, 1000, 20_000} {
		for _, p := range []float64{0.5, 1.0 / 24, 0.001} {
			alarm := 0.0
			for k := range n + 1 {
				if unlikely(k, n, p) {
					alarm += math.Exp(logChoose(n, k) + float64(k)*math.Log(p) + float64(n-k)*math.Log1p(-p))
				}
			}
			if alarm > falseAlarm || alarm < falseAlarm/1e4 {
				t.Errorf("%d trials of chance %g raise a false alarm with probability %g", n, p, alarm)
			}
		}
	}
}

func logChoose(n, k int) float64 {
	logFactorial := func(x int) float64 { v, _ := math.Lgamma(float64(x + 1)); return v }
	return logFactorial(n) - logFactorial(k) - logFactorial(n-k)
}
