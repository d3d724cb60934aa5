package relay

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// All claims for a round that the ledger has forgotten are looked up together. The first replica lags, and still
// has the round's record, so it signs only for single shards.
func TestTheLossOfAForgottenRoundHoldsForEveryShard(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, founders := nt.Found(func(d *netconf.Configuration) { d.Genesis = time.Now() })
		key := founders.Signing(1)(n.Newest().Positions[0].SigningKey)
		replicas := rpctest.Peers(func(_ context.Context, to netconf.ID, path string, _ []byte) []byte {
			loss := wire.Loss{Round: 1, Shard: wire.AllShards, Before: 1 + netconf.RecentRounds}
			if to.Index == 0 {
				if path != "/loss/1/0" {
					return nil
				}
				loss.Shard = 0
			}
			signature := loss.Sign(key, n)
			return append(binary.BigEndian.AppendUint64(nil, loss.Before), signature[:]...)
		})
		r := New(n, netconf.ID{Position: 1, Role: netconf.Gateway}, rpc.NewClient(replicas))

		end := Ending{Round: 1, Status: wire.Expired}
		answers := nt.Must(r.Lookup(t.Context(), end, end.ShardOf(1, onion.ID{}), []onion.ID{{}}, nil))
		r.ProveLoss(t.Context(), &answers)
		var outcome wire.Outcome
		answers.Outcome(0, &outcome)
		outcome.Shard = 1
		if !outcome.Proved(n) {
			t.Error("a client of shard 1 cannot verify the proof")
		}
	})
}
