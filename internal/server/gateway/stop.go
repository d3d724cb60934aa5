package gateway

import (
	"slices"

	"github.com/harborline/deaddrop/internal/sleep"
)

// awaitQuietMoment returns when clients can best change gateways: early in a round, once
// they have the last one's outcomes. Sent away while they upload, some would not be
// back before the deadline. It waits a period at most, and only for clients.
func (g *Gateway) awaitQuietMoment() {
	early, round := g.Net.Period/3, g.Net.RoundAt(g.Relay.Now())
	if g.Relay.Now().After(g.Net.Opens(round).Add(early)) {
		round++
	}
	opens := g.Net.Opens(round)
	busy := func(c *conn) bool { return g.Relay.Now().Before(opens) || c.awaits(round-1) }
	for g.Relay.Now().Before(opens.Add(early)) && slices.ContainsFunc(g.connections(), busy) && sleep.For(g.ctx, g.Net.Period/100) {
	}
}

// awaits reports whether a round's outcome, or anything else, has yet to be written.
func (c *conn) awaits(round uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.writing != nil || slices.ContainsFunc(c.replies, func(d *pendingReply) bool { return d.claim.Round == round })
}
