package gateway

import (
	"context"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Replies are kept for as long as their round's commit record, and the gateway follows the ledger's list of those
// (record.Commits). Once a round is cold, the list answers its claims: "aborted" if the round never committed, "not
// included" if it was empty, and "expired" if its record is gone. That needs no call, but for the proof. Only a claim for
// a round that has replies is looked up (coldclaims.go). During a stall the list stops growing, and the client
// has to ask again.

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
		if list.From > 1 {
			g.Relay.Denial(g.ctx, list.From-1, wire.Expired) // readers of boards get only a proof that is at hand
		}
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

// denialOf returns Aborted or Expired, or zero if the round has replies. The list must cover the round.
func denialOf(list *record.Commits, round uint64) wire.Status {
	switch {
	case list.Aborted(round):
		return wire.Aborted
	case !list.Has(round):
		return wire.Expired
	}
	return 0
}

// handleColdClaim answers a claim for a cold round, or queues it.
func (in *inbox) handleColdClaim(req *request) {
	g := in.gateway
	list := g.committed.Load()
	if !list.Covers(req.Round) {
		in.sayPending(req)
		return
	}

	if denial := denialOf(list, req.Round); denial != 0 {
		if end := g.Relay.KnownDenial(req.Round, denial); end.Proof != (netconf.Signature{}) {
			in.out.outcome(&req.requester, &wire.Outcome{Status: denial, Proof: end.Proof, Before: end.Before})
			return
		}
	} else if list.IsEmpty(req.Round) {
		in.out.outcome(&req.requester, &wire.Outcome{Status: wire.NotIncluded})
		return
	}
	in.queueClaim(req, g.cold.claims)
}
