package gateway

import (
	"context"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Replies are kept for as long as their round's commit record, and the gateway follows the ledger's list of those
// (record.Commits). Once a round is cold, the list answers its Claims: "aborted" if the round never committed, "not
// included" if it was empty, and "expired" if its record is gone. That causes no call to any server. Only a Claim for
// a round that has replies is looked up (coldclaims.go). During a stall the list stops growing, and the client is told
// to wait and ask again.

// followCommits brings the list up to date once a period, whatever clients ask.
func (g *Gateway) followCommits() {
	for g.Relay.Agreed(g.ctx) == nil && g.ctx.Err() == nil {
		list, err := g.Relay.Commits(g.ctx, *g.committed.Load(), g.Relay.Now)
		if err != nil {
			sleep.For(g.ctx, time.Second)
			continue
		}

		next := g.Net.Oldest(g.Relay.Now()) // the oldest recent round
		g.committed.Store(&list)
		g.cold.keepOnly(list)
		g.recentCommits.addFrom(list, next)
		if list.Covers(next) {
			g.Relay.SleepUntil(g.ctx, g.Net.Expiry(next))
		}
	}
}

// isCold reports whether a round is too old to have its state in memory (round.go).
func (g *Gateway) isCold(round uint64, now time.Time) bool {
	return g.committed.Load().IsCold(g.Net, round, now)
}

// untilCold returns a context that ends within a period of when a round becomes cold.
func (g *Gateway) untilCold(round uint64) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(g.ctx)
	g.tasks.Go(func() {
		defer cancel()
		g.Relay.SleepUntil(ctx, g.Net.Expiry(round))
		for ctx.Err() == nil && !g.isCold(round, g.Relay.Now()) {
			sleep.For(ctx, g.Net.Period)
		}
	})
	return ctx, cancel
}

// handleColdClaim answers a Claim for a cold round, or queues it.
func (g *Gateway) handleColdClaim(out *outbox, req *request, open uint64) {
	switch list := g.committed.Load(); {
	case !list.Covers(req.Round):
		g.sendAnswer(out, req, answer{waiting: true}, open)
	case list.Aborted(req.Round):
		respond(out, &req.requester, wire.Outcome{Round: req.Round, Status: wire.Aborted})
	case !list.Has(req.Round):
		respond(out, &req.requester, wire.Outcome{Round: req.Round, Status: wire.Expired})
	case list.IsEmpty(req.Round):
		respond(out, &req.requester, wire.Outcome{Round: req.Round, Status: wire.NotIncluded})
	default:
		g.queueClaim(out, req, g.cold.claims)
	}
}
