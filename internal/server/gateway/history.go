package gateway

import (
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
)

// Replies are kept for netconf.Retention rounds. A claim for an older round is answered
// from the gateway's copy of position 1's history (record.History): "aborted" if the
// round never committed, and "expired" if it did or may have. Such a claim causes no
// call to any server, so invented ones cost only a search in memory. During a stall the
// history stops growing, and the client is told to wait and ask again.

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
		g.commits.addFrom(h, next)
		g.Relay.SleepUntil(g.ctx, g.Net.Expiry(next))
	}
}

// answerOldClaim answers for a round whose replies are no longer kept.
func (g *Gateway) answerOldClaim(out *outbox, req *request) {
	h := g.history.Load()
	if !h.Covers(req.Round) {
		g.sendAnswer(out, req, answer{waiting: true}, 0)
		return
	}
	respond(out, &req.route, wire.Outcome{Round: req.Round, Status: relay.OldStatus(*h, req.Round)})
}
