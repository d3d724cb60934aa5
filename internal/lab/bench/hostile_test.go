//go:build cluster

package bench_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bench"
	"github.com/harborline/deaddrop/internal/lab/workload"
)

func TestHostileClients(t *testing.T) { eachTransport(t, testHostileClients) }

func testHostileClients(t *testing.T, over transport) {
	w := loadWorkload(t, "testdata/hostile.toml", over)
	w.Period = 15 * time.Second
	w.Clients = 4000
	run := func(w workload.Workload) *bench.Result {
		r := play(t, w)
		if r.Violations > 0 {
			t.Error("a promise was broken")
		}
		return r
	}
	r := run(w)
	if r.Honest.MessagesDelivered == 0 || r.Hostile.RepliesChecked == 0 || r.Refused == 0 || r.RejoinMax == 0 || len(r.NotRun) > 0 {
		t.Error("the run did not test all that it should")
	}
	if r.Committed != w.Rounds || r.Honest.Stranded+r.Honest.Delayed+r.Honest.Unanswered > 0 {
		t.Error("every round must commit, with every honest onion that was due in good time")
	}
	tlsShare := w.TLSShare
	w.Traffic, w.Phases = workload.Default().Traffic, nil
	w.TLSShare = tlsShare
	if calm := run(w); r.ServerPeakRSS > 2*calm.ServerPeakRSS {
		t.Error("the servers took more than twice their calm memory")
	}
}
