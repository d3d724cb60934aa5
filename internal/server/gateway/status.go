package gateway

import (
	"github.com/harborline/deaddrop/internal/server/health"
)

// A dropCounter is a Socket that knows how many datagrams the kernel had no room for.
type dropCounter interface{ Dropped() uint64 }

func (g *Gateway) report(r *health.Report) {
	_, r.Majority = g.Relay.Contact()
	if r.Majority && g.announcement(r.Open) == nil {
		r.Waiting = "the open round's keys"
	} else if r.Majority && g.roster.sealingKey() == nil {
		r.Waiting = "a key for tickets"
	} else if r.Majority && r.Open <= r.First {
		// Its clients are still finding other gateways, and must not be moved twice in a round.
		r.Waiting = "a round that opened after its start"
	}

	r.Places = g.topology().share
	r.Reserved = g.admission.report().Reserved
	r.RefusedFull = g.refusedFull.Load()
	for _, socket := range g.Sockets {
		if counter, ok := socket.(dropCounter); ok {
			r.Dropped += counter.Dropped()
		}
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	r.Clients = g.slots.taken()
	r.Slots = g.MaxConns
	r.DatagramUploads = g.lastUploads.datagram
	r.TLSUploads = g.lastUploads.tls
}

type uploadCounts struct{ datagram, tls int }

// noteUploads counts a finished round's uploads, by the transport of each client's first request.
func (g *Gateway) noteUploads(t *table) {
	var counts uploadCounts
	for k := range t.clients {
		switch c := &t.clients[k]; {
		case c.progress == claimed:
		case c.route.stream == nil:
			counts.datagram++
		default:
			counts.tls++
		}
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	g.lastUploads = counts
}
