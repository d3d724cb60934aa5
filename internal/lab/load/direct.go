package load

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/config/configsync"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
)

// direct is the backend that acts as a gateway, with that gateway's keys and its relay code. It
// records the frames that the gateway would have exchanged with the clients.
type direct struct {
	g        *generator
	relay    *relay.Relay
	follower *configsync.Follower
	gateway  int

	mu      sync.Mutex
	pending map[uint64]*pendingReplies
}

// pendingReplies lists the onions of a round that were submitted.
type pendingReplies struct {
	clients []int
	claims  []onion.ID
}

func newDirect(g *generator) (*direct, error) {
	node, err := config.Load(g.Gateway)
	if err != nil {
		return nil, err
	}
	g.net, g.maxChunk = node.Net, relay.MaxBatch // it follows editions as that gateway would
	follower := configsync.Follow(node, slog.New(slog.DiscardHandler))
	return &direct{g: g, relay: relay.Connect(node), follower: follower, gateway: node.ID.Index, pending: map[uint64]*pendingReplies{}}, nil
}

func (d *direct) run(ctx context.Context, _ context.CancelFunc) error {
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() { d.follower.Run(ctx) })
	d.relay.Run(ctx, d.follower.Sync)
	return nil
}

func (d *direct) route(ctx context.Context, round uint64) (*onion.Route, error) {
	for ; ctx.Err() == nil; sleep.For(ctx, 4*tick) {
		if a, err := d.relay.Announcement(ctx, round); err == nil {
			return d.g.net.Route(a)
		}
	}
	return nil, ctx.Err()
}

func (d *direct) arrange(context.Context, *plan) {}

func (d *direct) send(ctx context.Context, p *plan, clients []int, onions []onion.Onion) {
	round := p.round
	all := func(f wire.Frame) {
		now := time.Now()
		for _, c := range clients {
			d.g.recorder.saw(c, d.gateway, f, now)
		}
	}
	all(wire.Upload{Round: round})
	if !time.Now().Before(d.g.net.Deadline(round)) {
		all(wire.Refused{Round: round, Reason: wire.Late})
		return
	}
	claims := make([]onion.ID, len(onions))
	for i := range onions {
		claims[i] = onions[i].ID()
	}
	// After an error, only the sealed round can say what became of the others.
	d.relay.Submit(ctx, round, onions, relay.Progress{Accepted: func(accepted []int) {
		for _, i := range accepted {
			d.g.recorder.saw(clients[i], d.gateway, wire.Accepted{Round: round}, time.Now())
		}
	}})
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.pending[round] == nil {
		d.pending[round] = new(pendingReplies)
	}
	o := d.pending[round]
	o.clients, o.claims = append(o.clients, clients...), append(o.claims, claims...)
}

func (d *direct) board(ctx context.Context, round uint64, _ int) (boxes []byte, err error) {
	end, err := d.relay.End(ctx, round)
	switch {
	case err != nil, end.Status == wire.Aborted:
		return nil, err
	case end.Status != wire.Replied:
		return nil, session.ErrExpired
	}
	summary, err := d.relay.Summary(ctx, round)
	if err != nil {
		return nil, err
	}
	for page := range end.Shards() {
		some, err := d.relay.Page(ctx, end, summary, page, context.Context.Err) // with no pause between leaves
		if err != nil {
			return nil, err
		}
		boxes = append(boxes, some...)
	}
	return boxes, nil
}

func (d *direct) collect(ctx context.Context, round uint64) {
	d.mu.Lock()
	o := d.pending[round]
	delete(d.pending, round)
	d.mu.Unlock()
	if o == nil {
		return
	}

	// The outcomes are only stamped while the servers are timed. Their buffer is touched now,
	// or its page faults would be counted in the servers' latency.
	type arrival struct {
		wire.Outcome
		at int64 // Unix nanoseconds, or -1
	}
	arrivals := slices.Repeat([]arrival{{at: -1}}, len(o.claims))
	// An error leaves clients without an outcome, which the checker reports.
	d.relay.Outcomes(ctx, round, o.claims, func(i int, outcome wire.Outcome) {
		arrivals[i] = arrival{outcome, time.Now().UnixNano()}
		d.g.recorder.milestones.delivered(outcome)
	})

	sleep.For(ctx, d.g.net.Period/stragglersDivisor)
	for i, a := range arrivals {
		if a.at != -1 {
			event := d.g.recorder.saw(o.clients[i], d.gateway, a.Outcome, time.Unix(0, a.at))
			d.g.recorder.delivered(round, o.clients[i], event)
		}
	}
}
