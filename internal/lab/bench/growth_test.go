//go:build cluster

package bench_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
)

// A short form of workloads/soak.toml, with a tenth of the clients and ten times the churn.
// Its limits leave room for pools of connections and heaps that a slow round has widened.
func TestNoGrowth(t *testing.T) { eachTransport(t, testNoGrowth) }

func testNoGrowth(t *testing.T, over transport) {
	w := loadWorkload(t, "../../../workloads/soak.toml", over)
	w.Clients, w.Rounds, w.Period = w.Clients/10, 80, time.Second
	w.Churn.Reconnect, w.Churn.Replace = 10*w.Churn.Reconnect, 10*w.Churn.Replace
	r := play(t, w)
	wantNoViolations(t, r)
	if r.Committed == 0 {
		t.Error("no round committed")
	}
	// Every round's replies are kept for a day. This is a quarter more than two copies need, which allows for boards and intake logs.
	limits := map[netconf.Role]int64{netconf.Worker: int64((w.Warmup + w.Rounds) * w.Clients * intake.RowSize * 5 / 2)}
	limits[netconf.Replica] = r.Growth.Early[netconf.Replica].Disk * 11 / 10
	// A gateway keeps a day of boards, and nothing else. Nobody knocks here, so a board is
	// at most every position's fake knocks, and an index.
	const indexSize = 128
	boardSize := onion.Positions*nt.Must(noise.ForMean(w.Noise)).K*onion.BoxSize + indexSize
	limits[netconf.Gateway] = int64(w.Machines * (w.Warmup + w.Rounds) * boardSize)
	for role, early := range r.Growth.Early {
		late := r.Growth.Late[role]
		if late.Memory > early.Memory*3/2 || late.Files > early.Files*3/2+50 || late.Disk > limits[role] {
			t.Errorf("%ss grew from %+v to %+v", role, early, late)
		}
	}
}
