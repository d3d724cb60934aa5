package configsync

// Clients need the leases of all three signing keys, which are in the replicas' certificates; see netconf/lease.go.
// So position 1's replicas collect those of the other positions, and its gateways collect them from its replicas.

import (
	"context"
	"fmt"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

const leaseInterval = 10 * time.Second

func (f *Follower) serveLeases(context.Context, rpc.Request, api.None) ([]byte, error) {
	return netconf.AppendLeaseChain(f.node.Net.LeaseFile(), f.node.Certificate().Certificate...), nil
}

func (f *Follower) followLeases(ctx context.Context, replica netconf.ID) {
	n := f.node.Net
	for ctx.Err() == nil {
		f.CatchUp(ctx)
		if n.NeedsLeases(n.RoundAt(time.Now())) {
			asking, cancel := context.WithTimeout(ctx, requestTimeout)
			file, _ := f.client.Do(asking, api.Leases.Call(api.None{}, nil).At(replica)) // checkLeases reports what is lacking
			cancel()
			n.TakeLeases(n.ParseLeases(file))
		}

		if n.Trusted(n.RoundAt(time.Now())) {
			sleep.For(ctx, leaseInterval)
		} else {
			sleep.For(ctx, pollInterval)
		}
	}
}

// checkLeases gives a gateway's operator a day's warning.
func (f *Follower) checkLeases() error {
	position := f.node.Net.Unleased(f.node.Net.RoundAt(time.Now().Add(24 * time.Hour)))
	if position == 0 || f.node.ID.Role != netconf.Gateway {
		return nil
	}
	return fmt.Errorf("the signing key of position %d has no lease for tomorrow, and clients send no messages without one; "+
		"its operator must run deaddrop-server operator renew, or needs an edition if it has run rekey", position)
}
