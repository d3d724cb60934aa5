package gateway

import (
	"github.com/harborline/deaddrop/internal/server/health"
)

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
	g.mu.Lock()
	defer g.mu.Unlock()
	r.Clients, r.Slots = g.slots.taken(), g.MaxConns
}
