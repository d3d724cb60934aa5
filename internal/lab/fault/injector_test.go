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
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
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

// Both faults are the schedule's last, and neither is ever repaired.
func TestASlowFaultLastsAndCountsOnlyIfItStopsAProcess(t *testing.T) {
	c := testnet.New(t, cluster.Config{Period: 5 * time.Second, Noise: 60, Clients: 1})
	w := workload.Default()
	for index := range 2 {
		w.Faults = append(w.Faults, workload.Fault{
			Round: workload.Round{N: 1}, Position: workload.Positions{2}, Who: workload.Worker, Index: &index,
			What: workload.Slow, Factor: 2, Repair: &workload.Span{Never: true},
		})
	}
	b := nt.Must(Install(c, w, t.TempDir()))
	defer b.Close()
	if err := c.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	alive := b.victims[netconf.ID{Position: 2, Role: netconf.Worker}]
	b.victims[netconf.ID{Position: 2, Role: netconf.Worker, Index: 1}].kill()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ended := make(chan error, 1)
	go func() { ended <- b.Run(ctx, c.Net.RoundAt(time.Now())+1) }()

	const wanted = 20
	changes := 0
	for changes < wanted && sleep.For(ctx, time.Millisecond) {
		alive.mu.Lock()
		if alive.paused != changes%2 {
			changes++
		}
		alive.mu.Unlock()
	}
	cancel()
	if err := <-ended; err != nil || changes < wanted {
		t.Errorf("the worker was stopped or resumed %d times: %v", changes, err)
	}
	if o := b.Outcomes(); o[0].NotRun != "" || o[1].NotRun == "" {
		t.Errorf("the reasons for not running were %q for a live worker, and %q for a dead one", o[0].NotRun, o[1].NotRun)
	}
}
