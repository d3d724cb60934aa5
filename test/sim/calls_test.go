package sim

import (
	"context"
	"flag"
	"maps"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

var machines = flag.Int("machines", 12, "the size of each position in TestCallsOfACalmRound")

// traffic counts calls between servers, and the bytes of their bodies and answers.
type traffic struct{ calls, bytes int }

func (w *world) count(route string, more traffic) {
	if w.traffic != nil {
		w.traffic[route] = traffic{w.traffic[route].calls + more.calls, w.traffic[route].bytes + more.bytes}
	}
}

// With n machines in each position, only cells and back cells may grow with n².
// With -v, the test lists one period's calls by endpoint.
func TestCallsOfACalmRound(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		n := *machines
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, replicas: 5, machines: [3]int{n, n, n}, shards: [3]int{n, n, n}})
		w.sleepUntil(period + period/6)
		counted := map[string]traffic{}
		w.do(func() { w.traffic = counted })
		wantStatus(t, "round 2", <-w.sendOne(ctx, 2, true).outcome, wire.Replied)
		w.sleepUntil(2*period + period/6)
		w.do(func() { w.traffic = nil })
		w.finish(t, cancel)

		total := 0
		for _, route := range slices.Sorted(maps.Keys(counted)) {
			t.Logf("%-14s %8d calls %12d bytes", route, counted[route].calls, counted[route].bytes)
			total += counted[route].calls
		}
		t.Logf("%-14s %8d calls", "all", total)
		if least, most := 6*n*(n-1), 6*n*n+1300*n+4000; total < least || total > most {
			t.Errorf("a round made %d calls; want %d to %d", total, least, most)
		}
	})
}
