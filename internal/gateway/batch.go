package gateway

import (
	"time"

	"github.com/harborline/deaddrop/internal/clerk"
	"github.com/harborline/deaddrop/internal/frame"
	"github.com/harborline/deaddrop/internal/onion"
	"github.com/harborline/deaddrop/internal/relay"
)

// linger is how long a batch waits to fill. Each one costs two syncs, so it is
// long, but shrinks as the deadline nears.
const linger = 100 * time.Millisecond

// A batch is uploads for one round that go to one shard together.
type batch struct {
	debts  []*debt
	onions []onion.Onion
}

// hasRoom bounds the uploads that wait for a shard. Each connection has one a
// round at most, but clients can come and go.
func (g *Gateway) hasRoom() bool { return g.unconfirmed.Load() < 2*int64(g.MaxConns) }

func (g *Gateway) submit(d *debt, o *onion.Onion) {
	round := d.claim.Round
	if !g.Relay.IsOpen(round) {
		// Intake may yet open. Say that the delay is not this gateway's.
		d.conn.send(frame.Waiting{Round: round, State: frame.State(g.state.Load())})
	}
	g.unconfirmed.Add(1)
	g.mu.Lock()
	defer g.mu.Unlock()
	b := g.batches[round]
	if b == nil || len(b.onions) == relay.MaxBatch {
		b = new(batch)
		g.batches[round] = b
		g.tasks.Go(func() { g.send(round, b) })
	}
	b.debts, b.onions = append(b.debts, d), append(b.onions, *o)
}

func (g *Gateway) send(round uint64, b *batch) {
	left := g.Net.Deadline(round).Sub(g.Relay.Now())
	clerk.Sleep(g.ctx, min(linger, max(left/4, 2*time.Millisecond)))
	g.mu.Lock()
	if g.batches[round] == b {
		delete(g.batches, round)
	}
	g.mu.Unlock()
	defer g.unconfirmed.Add(-int64(len(b.onions)))
	held := func() {
		for _, d := range b.debts {
			d.conn.send(frame.Waiting{Round: round, State: frame.Slow})
		}
	}
	// After an error the onions may still be in the round, so nothing is said:
	// the outcome will tell.
	if shard, err := g.Relay.Submit(g.ctx, round, b.onions, held); err == nil {
		for _, d := range b.debts {
			d.accept(shard)
		}
	}
}
