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

// A dispatcher sends one round's pending replies, from the first until the round expires.
type dispatcher struct {
	wake  chan struct{}
	known chan struct{} // closed once end is set, or never will be
	end   relay.Ending

	leftOut sync.Once // logs that an accepted onion was not in the round

	mu      sync.Mutex
	replies []*pendingReply
	tidyAt  int       // the length at which to drop the replies of clients that left
	ended   time.Time // when the round's outcome became known
	expired bool
}

func (g *Gateway) dispatcherFor(round uint64) *dispatcher {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.dispatchers[round] == nil {
		p := &dispatcher{wake: make(chan struct{}, 1), known: make(chan struct{})}
		g.dispatchers[round] = p
		g.tasks.Go(func() { g.dispatch(round, p) })
	}
	return g.dispatchers[round]
}

func (p *dispatcher) add(replies ...*pendingReply) {
	p.mu.Lock()
	p.replies = append(p.replies, replies...)
	expired, tidy := p.expired, len(p.replies) > p.tidyAt+1024
	p.mu.Unlock()
	switch {
	case expired:
		p.expire()
	case tidy:
		live, _ := p.take()
		p.mu.Lock()
		p.replies, p.tidyAt = append(p.replies, live...), 2*len(live)
		p.mu.Unlock()
	}
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

// take removes all replies, and returns those still owed with their claims.
func (p *dispatcher) take() (replies []*pendingReply, claims []wire.Claim) {
	p.mu.Lock()
	replies, p.replies = p.replies, nil
	p.mu.Unlock()
	replies = slices.DeleteFunc(replies, func(d *pendingReply) bool {
		claim, owed := d.outstanding()
		if owed {
			claims = append(claims, claim)
		}
		return !owed
	})
	return replies, claims
}

// expire gives up on the round's replies. If the round's end never became known, it
// sends nothing: the replies stay on their connections until the history covers the round.
func (p *dispatcher) expire() {
	p.mu.Lock()
	p.expired = true
	status := p.end.Status
	p.mu.Unlock()

	replies, claims := p.take()
	switch status {
	case 0:
		return
	case wire.Replied:
		status = wire.Expired
	}
	for i, d := range replies {
		d.deliver(wire.Outcome{Round: claims[i].Round, Status: status})
	}
}

// stuck reports whether the round ended more than limit ago. A pending reply still unsent
// then is this gateway's failure, and the client should try another.
func (p *dispatcher) stuck(limit time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.ended.IsZero() && time.Since(p.ended) > limit
}

func (g *Gateway) dispatch(round uint64, p *dispatcher) {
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
	delete(g.dispatchers, round)
	g.mu.Unlock()
	if g.ctx.Err() == nil {
		p.expire()
	}
}

func (g *Gateway) answer(ctx context.Context, end relay.Ending, p *dispatcher) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	var lot, put []*pendingReply
	var claims []wire.Claim
	replies, all := p.take()
	for i, d := range replies {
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
		lot[i].deliver(o)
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
