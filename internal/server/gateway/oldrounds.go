package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Replies are kept until netconf.Retention later rounds have committed with onions in them, not counting
// those in which their workers were down (record.Pause). A claim for an older round is answered from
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

// followKnown asks each replica which commits it knows of, for as long as the list does not cover some old round.
//
// After a ledger was replaced, the list may wait for a dead replica until the earlier ledger's replies have
// lapsed. But only the absence of a commit needs every replica, so the known ones can be looked up meanwhile.
func (g *Gateway) followKnown() {
	for pause := g.Net.AssignTimeout(); g.Relay.Agreed(g.ctx) == nil && sleep.For(g.ctx, pause); pause = g.Net.Period / 4 {
		next := g.committed.Load().Next()
		if next >= g.Net.Oldest(g.Relay.Now()) {
			g.known.Store(nil)
			continue
		}

		ctx, cancel := context.WithTimeout(g.ctx, 2*g.Net.AssignTimeout()+g.Net.Period)
		lists := g.Relay.Known(ctx, next)
		cancel()
		g.known.Store(&lists)
	}
}

// keeps reports whether a round's claims are still looked up. If the list lags, that may go on after
// the workers have deleted the replies, but it never stops too soon.
func (g *Gateway) keeps(round uint64, now time.Time) bool {
	if round >= g.Net.Oldest(now) {
		return true
	}
	isKept := func(list record.Commits) bool { return list.AmongLatest(round, netconf.Retention) }
	known := g.known.Load() // first, because it is dropped once the list has caught up
	list := g.committed.Load()
	return isKept(*list) || (known != nil && !list.Covers(round) && slices.ContainsFunc(*known, isKept))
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
	case !list.Covers(req.Round), list.AmongLatest(req.Round, netconf.Retention): // the list may have changed since keeps read it
		g.sendAnswer(out, req, answer{waiting: true}, open)
	case list.Aborted(req.Round):
		respond(out, &req.requester, wire.Outcome{Round: req.Round, Status: wire.Aborted})
	case list.IsEmpty(req.Round) && list.UsedAfter(req.Round) < netconf.Retention:
		respond(out, &req.requester, wire.Outcome{Round: req.Round, Status: wire.NotIncluded})
	default:
		respond(out, &req.requester, wire.Outcome{Round: req.Round, Status: wire.Expired})
	}
}
