//go:build cluster

package e2e

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
)

// One machine of three is gone for good, and the others restart. The operator follows the guide.
func TestANewMachineEndsTheStallThatADeadReplicaCauses(t *testing.T) {
	effort.SkipUnlessFull(t)
	b := &fixture{Cluster: testnet.New(t, cluster.Config{Period: 3 * time.Second, Noise: 100, Clients: 10}), t: t}
	b.must(b.EnableMetrics())
	b.must(b.Start(t.Context()))
	client, err := b.Connect(netconf.ID{Position: 1, Role: netconf.Worker})
	b.must(err)
	commits := func(round uint64) bool {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		ended, err := replicaclient.Get(ctx, replicaclient.New(b.Net, 1, client), record.Outcome, round)
		return err == nil && ended.Committed
	}
	aRoundCommits := func() bool {
		b.round = b.Net.RoundAt(time.Now()) + 1
		return commits(b.round)
	}

	replicas := b.Net.All(1, netconf.Replica)
	dead, left := replicas[2], []*cluster.Node{b.Node(replicas[0]), b.Node(replicas[1])}
	b.within(time.Minute, "a round commits", aRoundCommits)
	b.Node(dead).Kill()
	b.within(time.Minute, "a round commits without the dead replica", aRoundCommits)
	before := b.round
	cluster.Kill(left...)
	b.restart(left)

	guide := readGuide(t, "When a dead replica stalls the position\n")
	guide.says("Run `publish` yourself")
	b.must(b.Place(dead))
	for _, n := range left {
		b.must(n.Ready(t.Context()))
	}
	edition, err := b.Agree(operator.Terms{From: b.Net.RoundAt(time.Now()) + netconf.Notice}, time.Now())
	b.must(err)
	published, err := b.Operators[0].Publish(t.Context(), edition, time.Now())
	b.must(err)
	_, err = b.Net.Adopt(published.Text())
	b.must(err)
	guide.says("`revoke` the dead replica, and `enrol` it again")
	b.must(b.Operators[0].Revoke(t.Context(), []netconf.ID{dead}, time.Now()))
	guide.says("Start it with an empty data folder")
	_, err = b.Join(dead)
	b.must(err)

	// One of the three disks is empty, so an old one beside it could hide a commit.
	guide.says("`status` asks for `ledger resume`")
	b.resumeAsStatusSays()

	b.within(time.Minute, "rounds resume", aRoundCommits)
	if !commits(before) {
		t.Errorf("round %d, which committed before the stall, is no longer known to have", before)
	}
}

// A replica is stolen and revoked. Another, which stored the revocation, comes back with a disk from a time
// when the third was long dead, and reaches only the thief. All that it sees is as after a power cut at that time,
// so whatever let those two restart by themselves would also undo the revocation.
func TestAReplicaWithAnOldDiskDoesNotCarryOnWithARevokedOne(t *testing.T) {
	effort.SkipUnlessFull(t)
	b := &fixture{Cluster: testnet.New(t, cluster.Config{Period: 3 * time.Second, Noise: 100, Clients: 10}), t: t}
	b.must(b.EnableMetrics())
	b.must(b.Start(t.Context()))
	replicas := b.Net.All(1, netconf.Replica)
	stolen, restored, third := b.Node(replicas[0]), b.Node(replicas[1]), b.Node(replicas[2])
	pair := []*cluster.Node{stolen, restored}

	third.Kill()
	time.Sleep(15 * time.Second)
	cluster.Kill(pair...)
	copies := map[*cluster.Node]string{}
	for _, n := range pair {
		copies[n] = t.TempDir()
		b.must(os.CopyFS(copies[n], os.DirFS(n.Data())))
	}
	b.restart([]*cluster.Node{stolen, restored, third})
	b.must(restored.AwaitCaughtUp(t.Context()))
	b.must(third.AwaitCaughtUp(t.Context()))

	stolen.Kill()
	b.must(b.Operators[0].Revoke(t.Context(), []netconf.ID{stolen.ID}, time.Now()))
	cluster.Kill(restored, third)
	for position := 2; position <= onion.Positions; position++ { // the thief blocks these too
		for _, id := range b.Net.All(position, netconf.Replica) {
			b.Node(id).Kill()
		}
	}
	for n, old := range copies {
		b.must(os.RemoveAll(n.Data()))
		b.must(os.CopyFS(n.Data(), os.DirFS(old)))
	}
	b.restart(pair)

	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if restored.AwaitCaughtUp(ctx) == nil {
		t.Error("the replica runs a ledger with one that is revoked")
	}
}
