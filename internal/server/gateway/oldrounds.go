package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Replies are kept for as long as their round's commit record, and the gateway follows the ledger's list of those
// (record.Commits). Once a round is cold, the list answers its claims: "aborted" if the round never committed,
// and "expired" if its record is gone. That needs no call, but for the proof. Only a claim for a round that
// committed is looked up (coldclaims.go). During a stall the list stops growing. The latest claims
// for the rounds that it lacks are then held, and any other client has to ask again.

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
		g.cold.held.release(&list, heldPeriods*g.Net.Period, g.cold.claims)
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
		g.cold.held.add(heldClaim{lateClaim{req.Round, req.row(req.ID)}, classOf(req), time.Now()})
		in.sayPending(req)
		return
	}

	if denial := denialOf(list, req.Round); denial != 0 {
		if end := g.Relay.KnownDenial(req.Round, denial); end.Proof != (netconf.Signature{}) && !g.Relay.NeedsLoss(end) {
			in.out.outcome(&req.requester, &wire.Outcome{Status: denial, Proof: end.Proof, Before: end.Before})
			return
		}
		if cached, ok := g.found.get(req.Round, req.Shard, req.ID); ok && cached.Status != denial { // from before the expiry
			in.enqueueClaim(req, g.cold.claims)
			return
		}
	}
	in.queueClaim(req, g.cold.claims)
}

const (
	maxHeld = 1 << 12
	// heldPeriods is how old a held claim may be. Its client has sent others since, and may have forgotten it.
	heldPeriods = 2
)

// heldClaims is a ring buffer of claims for cold rounds whose outcomes are not known yet. It is safe for concurrent use.
type heldClaims struct {
	mu     sync.Mutex
	ring   []heldClaim
	oldest int // its index, once the ring is full
}

type heldClaim struct {
	lateClaim
	class class
	came  time.Time
}

func (h *heldClaims) add(c heldClaim) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.ring) < maxHeld {
		h.ring = append(h.ring, c)
		return
	}
	h.ring[h.oldest] = c
	h.oldest = (h.oldest + 1) % maxHeld
}

// release queues the claims that a list covers, and forgets those that are too old.
func (h *heldClaims) release(list *record.Commits, maxAge time.Duration, queue *claimQueue) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var kept []heldClaim
	for k := range h.ring {
		switch c := &h.ring[(h.oldest+k)%len(h.ring)]; {
		case time.Since(c.came) > maxAge:
		case list.Covers(c.round):
			queue.add(c.round, &c.row, c.class)
		default:
			kept = append(kept, *c)
		}
	}
	clear(h.ring)
	h.ring = kept
	h.oldest = 0
}
