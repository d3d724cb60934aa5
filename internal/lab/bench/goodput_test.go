//go:build cluster && linux

package bench_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/workload"
)

// goodputSteps are the parts of their need that the gateways get, and the targets for the uploads that then get in.
var goodputSteps = []struct{ grant, percent float64 }{{1, 65}, {2.0 / 3, 45}, {1.0 / 3, 20}}

// deepeningOverload gives the gateways as much processor time in a period as an ordinary round takes, which is too little at
// its peaks, then two thirds of that, and then a third. Afterwards they have plenty. No outcome and no board may be lost, and
// everybody must be back as soon as the silent clients have asked again.
//
// It returns the percentage of the uploads that got into each step's last four rounds, and the slowest outcome in periods.
func deepeningOverload(t testing.TB) (percents []float64, slowest float64) {
	const period, step, judged, after = 4 * time.Second, 8, 4, 9
	grant := func(round int) float64 {
		if round < step*len(goodputSteps) {
			return goodputSteps[round/step].grant
		}
		return 20
	}
	free, rounds := overloadRun(t, memoryDir(t), step*len(goodputSteps)+after, grant, func(w *workload.Workload) {
		w.Clients = 24000
		w.Period = period
		w.RealHandshakes = 0.01
	})

	requireOutcomes(t, rounds)
	if in := rounds[len(rounds)-1].in; in < free.in*99/100 {
		t.Errorf("%d rounds after the overload, %d of %d uploads got in", after, in, free.in)
	}

	for k := range goodputSteps {
		in := 0
		for _, r := range rounds[(k+1)*step-judged:][:judged] {
			in += r.in
		}
		percents = append(percents, 100*float64(in)/float64(judged*free.in))
	}
	for _, r := range rounds {
		slowest = max(slowest, r.longest.Seconds()/period.Seconds())
	}
	return percents, slowest
}

func TestADeepeningOverloadLosesNothingAndEnds(t *testing.T) {
	percents, slowest := deepeningOverload(t)
	t.Logf("%.0f percent of the uploads got in, and the slowest outcome took %.1f periods", percents, slowest)
}

// The targets are missed; see journal/overload-by-shortfall.md. That is no expected failure, because a machine which
// is crowded while the need is measured, and quiet afterwards, would meet them.
func BenchmarkGoodputUnderOverload(b *testing.B) {
	for b.Loop() {
		percents, slowest := deepeningOverload(b)
		for k, step := range goodputSteps {
			b.ReportMetric(percents[k], fmt.Sprintf("percent-at-%.2f", step.grant))
			if percents[k] < step.percent {
				b.Errorf("with %.2f of their need, the gateways took %.0f%% of the uploads, want %.0f%%", step.grant, percents[k], step.percent)
			}
		}
		if slowest > 3 {
			b.Errorf("an outcome took %.1f periods, want 3 at most", slowest)
		}
	}
}
