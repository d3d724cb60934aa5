package gateway

import (
	"context"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Replies are kept for as long as their round's commit record.
// A claim for an older round is answered from
// the gateway's copy of the ledger's list of commits (record.Commits):
// "aborted" if the round never committed, and "expired" if it did or may have. An empty round needs no
// replies, so the list answers for that sooner. Such a claim causes no call to any server, so invented
// ones cost only a search in memory. During a stall the list stops growing, and the client is told to
// wait and ask again.

// followCommits brings the list up to date once a period, whatever clients ask.
func (g *Gateway) followCommits() {
	for g.Relay.Agreed(g.ctx) == nil && g.ctx.Err() == nil {
		list, err := g.Relay.Commits(g.ctx, *g.committed.Load(), g.Relay.Now)
		if err != nil {
			sleep.For(g.ctx, time.Second)
			continue
		}

		next := g.Net.Oldest(g.Relay.Now()) // the next round to expire
		g.committed.Store(&list)
		g.recentCommits.addFrom(list, next)
		if list.Covers(next) {
			g.Relay.SleepUntil(g.ctx, g.Net.Expiry(next))
		}
	}
}

// keeps reports whether a round's claims are still looked up. If the list lags, that may go on after
// the workers have deleted the replies, but it never stops too soon.
func (g *Gateway) keeps(round uint64, now time.Time) bool {
	if round >= g.Net.Oldest(now) {
		return true
	}
	list := g.committed.Load()
	return list.Has(round) && !list.IsEmpty(round)
}

// whileKept returns a context that ends within a period of when keeps turns false.
func (g *Gateway) whileKept(round uint64) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(g.ctx)
	g.tasks.Go(func() {
		defer cancel()
		g.Relay.SleepUntil(ctx, g.Net.Expiry(round))
		for ctx.Err() == nil && g.keeps(round, g.Relay.Now()) {
			sleep.For(ctx, g.Net.Period)
		}
	})
	return ctx, cancel
}

// answerOldClaim answers for a round whose replies are no longer kept.
func (g *Gateway) answerOldClaim(out *outbox, req *request, open uint64) {
	switch list := g.committed.Load(); {
	case !list.Covers(req.Round), list.Has(req.Round) && !list.IsEmpty(req.Round): // the list may have changed since keeps read it
		g.sendAnswer(out, req, answer{waiting: true}, open)
	case list.Aborted(req.Round):
		respond(out, &req.requester, wire.Outcome{Round: req.Round, Status: wire.Aborted})
	case list.IsEmpty(req.Round):
		respond(out, &req.requester, wire.Outcome{Round: req.Round, Status: wire.NotIncluded})
	default:
		respond(out, &req.requester, wire.Outcome{Round: req.Round, Status: wire.Expired})
	}
}
