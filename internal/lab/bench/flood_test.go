//go:build cluster

package bench_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/workload"
)

func TestBothTransportsUnderLossAndFlood(t *testing.T) {
	w, err := workload.Load("testdata/flood.toml")
	if err != nil {
		t.Fatal(err)
	}
	w.Period = 15 * time.Second
	w.Clients = 4000

	r := play(t, w)
	if r.Violations > 0 {
		t.Error("a promise was broken")
	}
	if r.Transports.TLS == nil || r.Transports.Datagrams == nil || r.Hostile.Refused == 0 || r.Established == nil || len(r.NotRun) > 0 {
		t.Fatal("the run did not test all that it should")
	}
	if r.Committed != w.Rounds || r.OnTime.Worst < 0.999 || r.Established.Worst < 0.999 {
		t.Error("every round must commit, with 99.9% of the honest on-time uploads")
	}
}
