//go:build cluster && linux

package bench_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/lab/workload"
)

// The gateways get as much processor time in a period as an ordinary round takes, which is too little at its peaks,
// then two thirds of that, and then a third. Each step is judged by its last four rounds. Afterwards they have plenty.
//
// No outcome and no board may be lost, and everybody must be back as soon as the silent clients have asked again.
// The uploads that get in, and the time that outcomes take after each fall, miss their targets; see journal/overload-share.md.
func TestBugGoodputStaysFlatUnderOverload(t *testing.T) {
	const period, step, judged, after = 4 * time.Second, 8, 4, 9
	grants := []float64{1, 2.0 / 3, 1.0 / 3}
	grant := func(round int) float64 {
		if round < step*len(grants) {
			return grants[round/step]
		}
		return 20
	}
	free, rounds := overloadRun(t, step*len(grants)+after, grant, func(w *workload.Workload) {
		w.Clients = 24000
		w.Period = period
		w.RealHandshakes = 0.01
	})

	requireOutcomes(t, rounds)
	if in := rounds[len(rounds)-1].in; in < free.in*99/100 {
		t.Errorf("%d rounds after the overload, %d of %d uploads got in", after, in, free.in)
	}

	var missed []error
	for k, want := range []int{65, 45, 20} {
		in := 0
		for _, r := range rounds[(k+1)*step-judged:][:judged] {
			in += r.in
		}
		if got := 100 * in / (judged * free.in); got < want {
			missed = append(missed, fmt.Errorf("with %.2f of their need, the gateways took %d%% of the uploads, want %d%%", grants[k], got, want))
		}
	}
	if late := slices.IndexFunc(rounds, func(r overloadRound) bool { return r.longest > 3*period }); late >= 0 {
		missed = append(missed, fmt.Errorf("in round %d of the overload an outcome took %v", late+1, rounds[late].longest))
	}
	t.Run("targets", func(t *testing.T) { knownbug.FailsWith(t, errors.Join(missed...)) })
}
