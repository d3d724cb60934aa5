//go:build cluster

package bench_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bench"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/lab/workload"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// The flood is over a hundred times the honest reads. workloads/read-flood.toml measures latency under a larger one.
func TestAFloodOfReadsCostsNoRoundAndNoHonestRead(t *testing.T) {
	w := workload.Default()
	w.Clients = 60
	w.Noise = 60
	w.Rounds = 2
	w.Period = 8 * time.Second
	w.Table = workload.Table{Servers: new(2), Rows: 512, Readers: 5000, Flood: 64}
	b := nt.Must(bench.New(w, testnet.Path(t, testnet.Lab), t.ArtifactDir()))
	testnet.Manage(t, b.Cluster)
	r, err := b.Run(t.Context(), t.Output())
	if err != nil {
		t.Fatal(err)
	}

	t.Log("\n", r)
	wantNoViolations(t, r)
	wantAllInformed(t, r)
	wantAllCommitted(t, r)
	if reads := r.TableReads; reads.Flood == 0 || reads.Steady.Checked != reads.Steady.Reads || reads.ReadBytes < 3*8192 || r.TableCPU == 0 {
		t.Errorf("the reads are %+v", reads)
	}
}
