package load

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/config/configsync"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
)

// direct is the backend that acts as a gateway, with that gateway's keys and its relay code. It
// records the messages that the gateway would have exchanged with the clients.
type direct struct {
	g        *generator
	relay    *relay.Relay
	follower *configsync.Follower
	gateway  int

	mu      sync.Mutex
	pending map[uint64]map[uint16]*pendingReplies // by round and shard
}

// pendingReplies lists the onions that were submitted to one shard in a round.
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
	return &direct{g: g, relay: relay.Connect(node), follower: follower, gateway: node.ID.Index, pending: map[uint64]map[uint16]*pendingReplies{}}, nil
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

func (d *direct) shard(p *plan, client int) uint16 { return p.homes.pick(d.gateway, client) }

func (d *direct) send(ctx context.Context, p *plan, clients []int, parcels []parcel) {
	now := time.Now()
	late := !now.Before(d.g.net.Deadline(p.round))
	senders := map[uint16][]int{}
	onions := map[uint16][]onion.Onion{}
	for i, c := range clients {
		d.g.recorder.sent(p.round, c, d.gateway, wire.Upload, now, 0)
		if late {
			d.g.recorder.answered(p.round, c, d.gateway, wire.OtherRound, now)
		}
		shard := parcels[i].shard
		senders[shard] = append(senders[shard], c)
		onions[shard] = append(onions[shard], parcels[i].onion)
	}

	var wg sync.WaitGroup
	defer wg.Wait()
	for shard, clients := range senders {
		d.expect(p.round, shard, clients, onions[shard])
		wg.Go(func() {
			// After an error, only the sealed round can say what became of the onions.
			if !late && d.relay.Submit(ctx, p.round, int(shard), onions[shard], nil) == nil {
				for _, c := range clients {
					d.g.recorder.answered(p.round, c, d.gateway, wire.Accepted, time.Now())
				}
			}
		})
	}
}

// expect adds onions to those whose outcomes are to be collected.
func (d *direct) expect(round uint64, shard uint16, clients []int, onions []onion.Onion) {
	claims := make([]onion.ID, len(onions))
	for i := range onions {
		claims[i] = onions[i].ID(shard)
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	if d.pending[round] == nil {
		d.pending[round] = map[uint16]*pendingReplies{}
	}
	if d.pending[round][shard] == nil {
		d.pending[round][shard] = new(pendingReplies)
	}
	o := d.pending[round][shard]
	o.clients = append(o.clients, clients...)
	o.claims = append(o.claims, claims...)
}

func (d *direct) board(ctx context.Context, round uint64, _ int) (boxes []byte, err error) {
	end, err := d.relay.End(ctx, round)
	switch {
	case err != nil, end.Status == wire.Aborted:
		return nil, err
	case end.Status != wire.Replied:
		return nil, fetch.ErrExpired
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
	byShard := d.pending[round]
	delete(d.pending, round)
	d.mu.Unlock()

	var wg sync.WaitGroup
	defer wg.Wait()
	for shard, o := range byShard {
		for from := 0; from < len(o.claims); from += relay.MaxLookup {
			to := min(from+relay.MaxLookup, len(o.claims))
			wg.Go(func() { d.lookUp(ctx, round, int(shard), o.clients[from:to], o.claims[from:to]) })
		}
	}
}

// lookUp records the outcomes of some onions. An error leaves their clients without one, which the checker reports.
func (d *direct) lookUp(ctx context.Context, round uint64, shard int, clients []int, claims []onion.ID) {
	end, err := d.relay.End(ctx, round)
	if err != nil {
		return
	}
	answers, err := d.relay.Lookup(ctx, end, shard, claims, nil)
	if err != nil {
		return
	}

	// The outcomes are only stamped while the servers are timed.
	at := time.Now()
	r := d.g.recorder
	var outcome wire.Outcome
	for k := 0; r.milestones != nil && k < len(clients); k++ {
		answers.Outcome(k, &outcome)
		r.milestones.delivered(&outcome)
	}
	sleep.For(ctx, d.g.net.Period/stragglersDivisor)

	for k, c := range clients {
		answers.Outcome(k, &outcome)
		e := check.Event{Kind: check.Outcome, Status: outcome.Status}
		if outcome.Status == wire.Replied {
			e, _ = r.replyEvent(round, c, &outcome.Reply)
		}
		r.delivered(round, c, r.addOn(round, c, d.gateway, e, at))
	}
}
