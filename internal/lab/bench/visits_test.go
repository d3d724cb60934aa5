//go:build cluster

package bench_test

import (
	"testing"

	"github.com/harborline/deaddrop/internal/lab/workload"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

func TestACrowdOfVisitorsGrowsAndShrinks(t *testing.T) {
	w := nt.Must(workload.Parse([]byte(`
clients = 400
rounds = 3
noise = 60
tls_share = 0.3
connected = 0.4
hostile.one_mailbox = 0.0
visits.rounds = 3.0
table = {servers = 2, rows = 256}
phase = [{first = 2, last = 2, connected = 1.0}, {first = 3, last = 3, connected = 0.5}]`)))
	r := play(t, w)
	wantNoViolations(t, r)
	wantAllInformed(t, r)
	wantAllCommitted(t, r)

	population := workload.NewPopulation(w.Seed, w.Clients)
	for _, row := range r.Rows {
		stayers := 0
		for c, part := range population.Next(w.At(row.Round)) {
			if !part.Away && !w.TurnoverIn(row.Round).Of(c).Happens() {
				stayers++
			}
		}
		if row.Due != stayers || row.In != row.Due {
			t.Errorf("round %d: %d of %d due clients got in, and %d were there throughout", row.Round, row.In, row.Due, stayers)
		}
	}

	reads := r.TableReads.Visitors
	if r.Visits.LeftWaiting == 0 || reads.Reads < w.Clients/2 || reads.Checked != reads.Reads {
		t.Errorf("the visits are %+v, and their reads %+v", r.Visits, reads)
	}
	handshake := int64(2 * wire.KeyHalfSize)
	if r.VisitCPU == 0 || r.Visits.GatewayBytes < handshake || r.VisitBytes < r.Visits.GatewayBytes+table.Servers*table.RowSize {
		t.Errorf("a visit cost %v ms and %d bytes: %+v", r.VisitCPU, r.VisitBytes, r.Visits)
	}
}
