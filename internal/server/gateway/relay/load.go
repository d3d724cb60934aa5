package relay

import (
	"context"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
)

// ReportLoad tells the replicas what share of its clients this gateway can carry. The next round has another report,
// so one that fails is not repeated.
func (r *Relay) ReportLoad(ctx context.Context, share uint8) {
	ctx, cancel := context.WithTimeout(ctx, r.net.Period)
	defer cancel()
	r.client.BroadcastAll(ctx, api.Load.Call(api.None{}, []byte{share}).Each(r.net.All(1, netconf.Replica)))
}
