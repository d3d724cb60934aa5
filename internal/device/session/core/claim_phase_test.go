package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
)

// An overloaded gateway drops what comes in the same part of each period: its queue is full of requests
// for keys, and then it serves only uploads. Here no outcome comes unasked, and every other upload is lost.
func TestAnOverloadsRhythmKeepsNoClientFromItsOutcome(t *testing.T) {
	const round, clients, periods = 3, 400, 8
	w := newCrowd(network(period, 3, 3))
	w.congested = true
	w.add(clients, core.Config{Gateway: -1}, true, period/2)

	calm := w.latency
	w.latency = func(number uint64) time.Duration {
		if number != round {
			return calm(number)
		}
		w.at(w.net.Deadline(round).Add(period/4), func() { w.round(round).committed = true })
		return 0
	}
	w.script = func(r *request) bool {
		if r.Message == core.Claim {
			return w.now.Sub(w.net.Opens(w.open())) > period*3/10
		}
		return r.Message == core.Upload && r.Round == round && r.index%2 == 0
	}
	w.play(2, round+periods-1)

	r := w.round(round)
	t.Logf("the slowest outcome took %v", slices.Max(slices.Concat(r.replies, r.denied)))
	if len(r.replies) != clients/2 || len(r.denied) != clients/2 {
		t.Errorf("after %d periods, %d of %d accepted onions have replies, and %d of the others denials", periods, len(r.replies), clients/2, len(r.denied))
	}
}
