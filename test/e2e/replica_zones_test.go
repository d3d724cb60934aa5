//go:build cluster

package e2e

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
)

// Five replicas are in three zones. A zone with two of them is lost, and returns with empty disks, which costs
// no round. Later a power cut finds one replica dead, and the operator ends the stall as the guide says.
func TestFiveReplicasInThreeZones(t *testing.T) {
	effort.SkipUnlessFull(t)
	layout := cluster.Config{Period: 5 * time.Second, Noise: 100, Clients: 10, Machines: 5, Replicas: 5, Zones: []int{0, 1, 2}}
	b := &fixture{Cluster: testnet.New(t, layout), t: t}
	b.must(b.EnableMetrics())
	b.must(b.Start(t.Context()))
	ledger := replicaclient.New(b.Net, 1, nt.Must(b.Connect(netconf.ID{Position: 1, Role: netconf.Worker})))
	commits := func(round uint64) bool {
		ctx, cancel := context.WithTimeout(t.Context(), 3*layout.Period)
		defer cancel()
		ended, err := replicaclient.Get(ctx, ledger, record.Outcome, round)
		return err == nil && ended.Committed
	}
	aRoundCommits := func() bool {
		b.round = b.Net.RoundAt(time.Now()) + 1
		return commits(b.round)
	}
	var replicas []*cluster.Node
	for _, id := range b.Net.All(1, netconf.Replica) {
		replicas = append(replicas, b.Node(id))
		b.must(b.Node(id).AwaitCaughtUp(t.Context()))
	}
	b.within(time.Minute, "a round commits", aRoundCommits)
	first := b.round

	zone := slices.DeleteFunc(slices.Clone(replicas), func(n *cluster.Node) bool { return n.Zone != 0 })
	if len(zone) != 2 {
		t.Fatalf("the zone has %d replicas", len(zone))
	}
	cluster.Kill(zone...)
	time.Sleep(3 * layout.Period)
	for _, n := range zone {
		b.must(os.RemoveAll(n.Data()))
		b.must(os.Mkdir(n.Data(), 0o700))
	}
	b.restart(zone)
	for _, n := range zone {
		b.must(n.AwaitCaughtUp(t.Context()))
	}
	last := b.Net.RoundAt(time.Now())
	allCommitted := func() {
		t.Helper()
		for round := first; round <= last; round++ {
			if !commits(round) {
				t.Fatalf("round %d is not known to have committed", round)
			}
		}
	}
	allCommitted()

	cluster.Kill(replicas...)
	b.restart(replicas[:4])
	if _, err := server(t, replicas[1].Dir, "ledger resume node.toml"); err == nil {
		t.Error("the command needs no statement about the disks")
	}
	if aRoundCommits() {
		t.Error("four replicas resumed by themselves, although two share a zone")
	}
	readGuide(t, "When a dead replica stalls the position\n").says("node.toml --no-disk-restored")
	nt.Must(server(t, replicas[1].Dir, "ledger resume node.toml --no-disk-restored"))
	b.within(time.Minute, "rounds resume", aRoundCommits)
	allCommitted()
}
