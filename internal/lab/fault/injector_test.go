//go:build cluster

package fault

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

func TestMain(m *testing.M) { testnet.Main(m) }

// etcd dials for itself, so a cut could miss it and no workload would notice.
func TestCutDeposesLeader(t *testing.T) {
	if !HasProxies {
		t.Skip("cuts need Linux")
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	c := testnet.New(t, cluster.Config{Period: time.Minute, Noise: 60, Clients: 1})
	b, err := Install(c, workload.Default(), t.TempDir())
	must(err)
	defer b.Close()
	must(c.Start(t.Context()))

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	leaderBut := func(not int) int {
		for sleep.For(ctx, 100*time.Millisecond) {
			if leader, ok := c.Leader(ctx, 2); ok && leader != not {
				return leader
			}
		}
		t.Fatalf("no replica but %d took the lead", not)
		return not
	}
	old := netconf.ID{Position: 2, Role: netconf.Replica, Index: leaderBut(-1)}
	b.network.Cut(func(from, to netconf.ID) bool { return from == old && to != old })
	leaderBut(old.Index)
}
