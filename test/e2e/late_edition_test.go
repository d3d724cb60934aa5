//go:build cluster

package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/config/configsync"
)

// Position 1 changes its number of shards, as it does by default whenever it adds a worker. Position 2
// signs last, keeps its signature to itself, and releases the edition after its first round.
// The boards of the rounds that are over must stay readable.
func TestAnEditionThatIsReleasedLateLeavesCommittedBoardsReadable(t *testing.T) {
	effort.SkipUnlessFull(t)
	b := &fixture{Cluster: testnet.Start(t, cluster.Config{Period: 4 * time.Second, Noise: 60}), t: t}
	b.must(b.EditInventory(1, func(i *operator.Inventory) { i.Shards = 4 }))
	b.round = b.Net.RoundAt(time.Now()) + netconf.Notice + 1
	edition := nt.Must(nt.Must(b.Agree(operator.Terms{From: b.round}, time.Now())).Marshal())

	time.Sleep(time.Until(b.Net.Opens(b.round).Add(100 * time.Millisecond)))
	desk := new(onion.PrivateKey(nt.Seed("desk")))
	notes := b.knocks(2, desk, wire.Replied)()
	b.checkNotes(b.read(), desk, notes)

	corrupt := nt.Must(b.Connect(netconf.ID{Position: 2, Role: netconf.Operator}))
	t.Log("the late release:", configsync.Publish(t.Context(), corrupt, b.Net, 2, configsync.Update{Configuration: edition}))
	time.Sleep(5 * time.Second)

	// This desk was offline during the round.
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	boards := client.NewBoards(nt.Must(client.LoadNetwork(b.NetworkFile)), nil)
	var last error
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		board, err := boards.Read(ctx, b.round)
		if err == nil {
			b.checkNotes(board, desk, notes)
			return
		}
		if ctx.Err() == nil {
			last = err
		}
	}
	t.Errorf("the board of a committed round, which could be read before, no longer can: %v", last)
}
