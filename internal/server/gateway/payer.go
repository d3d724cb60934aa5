package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/sleep"
)

const (
	// Claims that come after a round's end are looked up together, a few lots at
	// a time, so that one unreachable shard holds up no other's clients.
	gatherClaims  = 25 * time.Millisecond
	maxLookups    = 4
	lookupTimeout = 5 * time.Second

	// Anyone can claim invented onions, and each costs every shard a search on
	// disk. So all but this gateway's own accepted uploads share a budget, with
	// a burst that covers the clients of a failed machine.
	searchesPerSecond = 5_000
	searchBurst       = 50_000
)

// A payer settles one round's debts, from the first until the round expires.
type payer struct {
	wake  chan struct{}
	known chan struct{} // closed once end is set, or never will be
	end   relay.Ending

	leftOut sync.Once // logs that an accepted onion was not in the round

	mu      sync.Mutex
	debts   []*debt
	tidyAt  int       // the length at which to drop the debts of clients that left
	ended   time.Time // when the round's outcome became known
	expired bool
}

func (g *Gateway) payerFor(round uint64) *payer {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.payers[round] == nil {
		p := &payer{wake: make(chan struct{}, 1), known: make(chan struct{})}
		g.payers[round] = p
		g.tasks.Go(func() { g.pay(round, p) })
	}
	return g.payers[round]
}

func (p *payer) add(debts ...*debt) {
	p.mu.Lock()
	p.debts = append(p.debts, debts...)
	expired, tidy := p.expired, len(p.debts) > p.tidyAt+1024
	p.mu.Unlock()
	switch {
	case expired:
		p.expire()
	case tidy:
		live, _ := p.take()
		p.mu.Lock()
		p.debts, p.tidyAt = append(p.debts, live...), 2*len(live)
		p.mu.Unlock()
	}
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// take removes all debts, and returns those still owed with their claims.
func (p *payer) take() (debts []*debt, claims []wire.Claim) {
	p.mu.Lock()
	debts, p.debts = p.debts, nil
	p.mu.Unlock()
	debts = slices.DeleteFunc(debts, func(d *debt) bool {
		claim, owed := d.owed()
		if owed {
			claims = append(claims, claim)
		}
		return !owed
	})
	return debts, claims
}

// expire gives up on the round's replies. If the round's end never became known, it
// pays nothing: the debts stay on their connections until the history covers the round.
func (p *payer) expire() {
	p.mu.Lock()
	p.expired = true
	status := p.end.Status
	p.mu.Unlock()

	debts, claims := p.take()
	switch status {
	case 0:
		return
	case wire.Replied:
		status = wire.Expired
	}
	for i, d := range debts {
		d.pay(wire.Outcome{Round: claims[i].Round, Status: status})
	}
}

// stuck reports whether the round ended more than limit ago. A debt still unpaid
// then is this gateway's failure, and the client should try another.
func (p *payer) stuck(limit time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.ended.IsZero() && time.Since(p.ended) > limit
}

func (g *Gateway) pay(round uint64, p *payer) {
	ctx, cancel := g.Relay.Until(g.ctx, g.Net.Expiry(round))
	defer cancel()
	end, err := g.Relay.End(ctx, round)
	for err != nil && sleep.For(ctx, time.Second) {
		end, err = g.Relay.End(ctx, round)
	}
	if err == nil {
		p.mu.Lock()
		p.ended = time.Now()
		p.end = end
		p.mu.Unlock()
	}
	close(p.known)

	// If the replies cannot be had, the position may have lost its disks and been
	// given a new ledger. The round has then expired early.
	forgotten := func() {
		asking, stop := context.WithTimeout(ctx, lookupTimeout)
		defer stop()
		if again, err := g.Relay.End(asking, round); err == nil && again.Status == wire.Expired {
			cancel()
		}
	}
	var lookups sync.WaitGroup
	for range maxLookups {
		lookups.Go(func() {
			for ctx.Err() == nil {
				select {
				case <-p.wake:
					slow := time.AfterFunc(time.Second, forgotten)
					g.answer(ctx, end, p)
					slow.Stop()
					sleep.For(ctx, maxLookups*gatherClaims)
				case <-ctx.Done():
				}
			}
		})
	}
	lookups.Wait()

	g.mu.Lock()
	delete(g.payers, round)
	g.mu.Unlock()
	if g.ctx.Err() == nil {
		p.expire()
	}
}

func (g *Gateway) answer(ctx context.Context, end relay.Ending, p *payer) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	var lot, put []*debt
	var claims []wire.Claim
	debts, all := p.take()
	for i, d := range debts {
		cost := 1
		if int(all[i].Shard) >= end.Shards() {
			cost = end.Shards()
		}
		if d.wasAccepted() || g.searches.AllowN(time.Now(), cost) {
			lot, claims = append(lot, d), append(claims, all[i])
		} else {
			put = append(put, d)
		}
	}
	missed, err := g.Relay.Answer(ctx, end, claims, func(i int, o wire.Outcome) {
		if o.Status == wire.NotIncluded && lot[i].wasAccepted() {
			p.leftOut.Do(func() {
				g.Log.Error("a round committed without onions that were accepted; were several workers' disks rolled back?", "round", end.Round)
			})
		}
		lot[i].pay(o)
	})
	for _, i := range missed {
		lot[i].dropReceipt()
	}
	if len(put) > 0 {
		sleep.For(ctx, time.Second/2)
	}
	if err != nil || len(missed)+len(put) > 0 {
		p.add(append(put, lot...)...)
	}
}
