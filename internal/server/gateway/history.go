package gateway

import (
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/sleep"
)

// Replies are kept for netconf.Retention rounds. A claim for an older round is answered
// from the gateway's copy of position 1's history (record.History): "aborted" if the
// round never committed, and "expired" if it did or may have. Such a claim causes no
// call to any server, so invented ones cost only a search in memory. During a stall the
// history stops growing, and the claim stays pending on its connection until it does.

// followHistory fetches the history once a period, whatever clients ask.
func (g *Gateway) followHistory() {
	for g.Relay.Agreed(g.ctx) == nil && g.ctx.Err() == nil {
		next := g.Net.Oldest(g.Relay.Now()) // the next round to expire
		h, err := g.Relay.History(g.ctx, next)
		if err != nil {
			sleep.For(g.ctx, time.Second)
			continue
		}

		g.history.Store(&h)
		g.Relay.SleepUntil(g.ctx, g.Net.Expiry(next))
	}
}

// oldOutcome is the answer for a round whose replies are no longer kept, if the history
// covers that round.
func (g *Gateway) oldOutcome(round uint64) (o wire.Outcome, known bool) {
	h := g.history.Load()
	if !h.Covers(round) {
		return wire.Outcome{}, false
	}
	return wire.Outcome{Round: round, Status: relay.OldStatus(*h, round)}, true
}

// answerOldClaims answers the connection's pending claims for rounds under oldest, as
// far as the history allows.
func (c *conn) answerOldClaims(oldest uint64) {
	c.mu.Lock()
	pending := slices.Clone(c.replies)
	c.mu.Unlock()

	for _, d := range pending {
		claim, _ := d.outstanding()
		if claim.Round >= oldest {
			// Without a dispatcher, the round only seemed old, by this machine's own clock
			// before it had the position's. The client will claim again.
			if d.dispatcher == nil {
				c.close()
			}
			continue
		}
		if o, known := c.gateway.oldOutcome(claim.Round); known {
			d.deliver(o)
		}
	}
}
