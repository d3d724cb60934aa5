//go:build cluster

package bench_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/workload"
)

func TestHostileClients(t *testing.T) { eachTransport(t, testHostileClients) }

func testHostileClients(t *testing.T, over transport) {
	w := loadWorkload(t, "testdata/hostile.toml", over)
	w.Period = 15 * time.Second
	w.Clients = 4000
	r := play(t, w)
	wantNoViolations(t, r)
	if r.Honest.MessagesDelivered == 0 || r.Hostile.RepliesChecked == 0 || r.Refused == 0 || r.RejoinMax == 0 || len(r.NotRun) > 0 {
		t.Error("the run did not test all that it should")
	}
	wantAllCommitted(t, r)
	if h := r.Honest; h.Stranded+h.Unanswered > 0 || r.OnTime.In < r.OnTime.Uploads {
		t.Errorf("honest onions missed their round: %d that their clients had in good time, %d sent in good time and %d unanswered",
			r.OnTime.Uploads-r.OnTime.In, h.Stranded, h.Unanswered)
	}
	// A pause of the generator just before a deadline is no fault of the product. But it must not thin the load.
	t.Logf("the generator paused before %d deadlines", r.Pauses)
	if late := r.Honest.Delayed; late > r.OnTime.Uploads/30 || (late > 0 && r.Pauses == 0) {
		t.Errorf("%d honest onions were sent too late", late)
	}

	tlsShare := w.TLSShare
	w.Traffic, w.Phases = workload.Default().Traffic, nil
	w.TLSShare = tlsShare
	calm := play(t, w)
	wantNoViolations(t, calm)
	if r.ServerPeakRSS > 2*calm.ServerPeakRSS {
		t.Errorf("the servers took %d bytes of memory, more than twice their calm %d", r.ServerPeakRSS, calm.ServerPeakRSS)
	}
}
