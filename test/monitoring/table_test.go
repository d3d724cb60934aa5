//go:build cluster

package monitoring

import (
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/ops/status"
)

func TestWhatTableServersShow(t *testing.T) {
	b := &fixture{t: t, Cluster: testnet.New(t, cluster.Config{Period: period, Noise: 60, Tables: 2})}
	b.must(b.EnableMetrics())
	b.start()
	b.sees(2, "the table", func(v status.View) bool { return v.Table != nil && v.Table.Serving == 2 })

	met := b.checkPublic()
	for _, name := range tableMetrics {
		if !slices.Contains(met, name) {
			t.Errorf("no node shows %s", name)
		}
	}
}
