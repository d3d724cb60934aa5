package gateway

import (
	"slices"

	"github.com/harborline/deaddrop/internal/server/health"
)

func (g *Gateway) report(r *health.Report) {
	_, r.Majority = g.Relay.Contact()
	if r.Majority && !slices.ContainsFunc(*g.announcements.Load(), func(a announcement) bool { return a.round == r.Open }) {
		r.Waiting = "the open round's keys"
	} else if r.Majority && r.Open <= r.First {
		// Its clients are still finding other gateways, and must not be moved twice in a round.
		r.Waiting = "a round that opened after its start"
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	r.Clients, r.Slots = g.slots.taken(), g.MaxConns
}
