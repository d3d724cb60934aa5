package gateway

import (
	"time"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/sleep"
)

// linger is how long a batch waits to fill. It costs a call and two syncs for each
// shard, so the wait is long, but it shrinks as the deadline nears.
func (g *Gateway) linger(round uint64) time.Duration {
	longest := max(100*time.Millisecond, g.Net.Period/60)
	left := g.Net.Deadline(round).Sub(g.Relay.Now())
	return min(longest, max(left/4, 5*time.Millisecond))
}

// A batch is uploads for one round that are submitted together.
type batch struct {
	replies []*pendingReply
	onions  []onion.Onion
}

// hasRoom bounds the uploads that wait for a shard. Each connection has one a
// round at most, but clients can come and go.
func (g *Gateway) hasRoom() bool { return g.unconfirmed.Load() < 2*int64(g.MaxConns) }

func (g *Gateway) submit(d *pendingReply, o *onion.Onion) {
	round := d.claim.Round
	if !g.Relay.IsOpen(round) {
		// Intake may yet open. Say that the delay is not this gateway's.
		d.conn.send(wire.Waiting{Round: round, State: wire.State(g.state.Load())})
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
	b.replies, b.onions = append(b.replies, d), append(b.onions, *o)
}

func (g *Gateway) send(round uint64, b *batch) {
	sleep.For(g.ctx, g.linger(round))
	g.mu.Lock()
	if g.batches[round] == b {
		delete(g.batches, round)
	}
	g.mu.Unlock()
	defer g.unconfirmed.Add(-int64(len(b.onions)))

	// After an error the onions may still be in the round, so nothing is said:
	// the outcome will tell.
	g.Relay.Submit(g.ctx, round, b.onions, relay.Progress{
		Accepted: func(onions []int, shard uint16) {
			for _, k := range onions {
				b.replies[k].accept(shard)
			}
		},
		Held: func(onions []int) {
			for _, k := range onions {
				b.replies[k].conn.send(wire.Waiting{Round: round, State: wire.Slow})
			}
		},
	})
}
