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
	wantNoViolations(t, r)
	if r.Transports.TLS == nil || r.Transports.Datagrams == nil || r.Hostile.Refused == 0 || r.Established == nil || len(r.NotRun) > 0 {
		t.Fatal("the run did not test all that it should")
	}
	wantAllCommitted(t, r)
	if r.OnTime.Worst < 0.999 || r.Established.Worst < 0.999 {
		t.Errorf("a round had %.4f of the honest on-time uploads, and %.4f of the established clients'; want 0.999", r.OnTime.Worst, r.Established.Worst)
	}
}
