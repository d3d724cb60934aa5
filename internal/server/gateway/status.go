package gateway

import (
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/gateway/files"
	"github.com/harborline/deaddrop/internal/server/health"
	"slices"
)

func (g *Gateway) report(r *health.Report) {
	_, r.Majority = g.Relay.Contact()
	r.CutOff = !g.Relay.HeardWorker() || g.Relay.CutOffFromWorkers()
	switch {
	case !r.Majority:
	case g.keysOf(r.Open) == nil:
		r.Waiting = "the open round's keys"
	case g.keys.Newest() == nil:
		r.Waiting = "a key for tickets"
	case r.CutOff:
		r.Waiting = "an answer from a worker"
	case g.mirror != nil && g.mirror.DiskFails():
		r.Waiting = "a data folder that takes writes"
	case r.Open <= r.First:
		// Its clients are still finding other gateways, and must not be moved twice in a round.
		r.Waiting = "a round that opened after its start"
	case g.mirror != nil && g.mirror.Failing():
		r.Waiting = "the newest board; check its links to the workers, and its disk"
	case g.mirror != nil && g.mirror.Recovering():
		r.Waiting = "the week's older boards"
	}

	r.DiskFull = g.diskIsFull()
	r.Capacity = g.Net.At(r.Open).Capacity
	r.OutOfService = !slices.Contains(g.Net.At(r.Open).Serving(1, netconf.Gateway), g.Self)
	r.RefusedFull = g.refusedFull.Load()
	r.Dropped = dropped(g.allSockets())

	r.Clients = g.streams.Len()
	r.Slots = g.MaxConns - files.Share(g.MaxConns)
	if share := g.load.announced(); share < api.Congested {
		r.Shed = 1 - fraction(share)
	}

	last := g.timing.last()
	r.DatagramUploads = last.datagram
	r.TLSUploads = last.tls
}
