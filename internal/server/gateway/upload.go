package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
)

const (
	// maxUnconfirmed bounds the uploads that wait for an intake log, at about 70 MB.
	maxUnconfirmed = 1 << 17
	// The winners of a draw are submitted only while fewer uploads than this wait. All gateways
	// draw at once, and together must stay within an intake log's backlog.
	winnersUnconfirmed = 4 * relay.MaxBatch

	// minLinger limits the rate of calls to the shards in the last moments before the deadline.
	minLinger = 25 * time.Millisecond
)

// A batch is uploads for one round that are submitted together.
type batch struct {
	onions  []onion.Onion
	clients []int32       // for each onion, the index of its client's first row in the table
	full    chan struct{} // closed when it has relay.MaxBatch onions
}

// upload takes an onion, or answers a repeat of one. refusal says why a new onion
// cannot be taken now, if it cannot.
//
// Even full disks leave room for each round's first onion. The latest commits with onions are kept however many
// empty ones follow (netconf.SparedCommits), so disks that were filled by those alone would otherwise stay full.
func (r *round) upload(req *request, refusal wire.Reason) answer {
	g := r.gateway
	latest := row{requester: req.requester, id: req.Onion.ID(), uploaded: true}

	r.mu.Lock()
	defer r.mu.Unlock()
	if r.table == nil && g.Relay.Now().Before(g.Net.Deadline(r.number)) {
		return answer{refusal: wire.Closed} // a new ledger that begins later has ended the round early
	}
	if r.table == nil {
		return answer{refusal: wire.Late}
	}
	if a, repeated := r.answerRepeat(&latest); repeated {
		return a
	}

	switch {
	case refusal != 0:
		return answer{refusal: refusal}
	case g.unconfirmed.Load() >= maxUnconfirmed:
		return answer{refusal: wire.Closed}
	case r.admitted && g.Relay.DisksAreFull(r.number):
		g.refusedFull.Add(1)
		return answer{refusal: wire.Full}
	case r.admitted && g.diskIsFull():
		return answer{refusal: wire.Closed} // another gateway may have room
	case r.admission.admitNow(req.established):
		r.admitted = true
		g.admitted.Store(r.number)
		r.enqueue(r.writableTable().add(&latest), req.Onion)
		return answer{waiting: !g.Relay.IsOpen(r.number) || g.turnsAway()}
	case r.admission.drawn:
		g.refusedFull.Add(1)
		return answer{refusal: wire.Full}
	default:
		g.flooded.Store(r.number)
		r.refuse(r.admission.enter(&latest, req.Onion))
		return answer{waiting: true}
	}
}

// answerRepeat answers an upload if its ticket's serial has already uploaded in this round. While the
// onion is on its way to an intake log, the answer is empty. So if this gateway cannot reach the
// logs, the client times out and leaves it. The caller holds r.mu.
func (r *round) answerRepeat(latest *row) (a answer, repeated bool) {
	serial := latest.requester.ticket.Serial
	c := r.table.client(serial)
	e := r.admission.entrant(serial)
	switch {
	case (c != nil && c.id != latest.id) || (e != nil && e.row.id != latest.id):
		return answer{refusal: wire.Second}, true
	case e != nil && e.row.requester.peer == latest.requester.peer:
		e.row = *latest
		return answer{waiting: true}, true
	case e != nil:
		a.waiting = true
	case c == nil || c.progress == claimed:
		return answer{}, false
	default:
		a.accepted = c.progress == accepted
		a.waiting = c.progress == held || !r.gateway.Relay.IsOpen(r.number) || r.gateway.turnsAway()
	}
	r.table.addIfRoom(latest, other)
	return a, true
}

// draw admits the best entrants, submits them as fast as the logs confirm them, and refuses
// those who can no longer win.
func (r *round) draw(ctx context.Context, last bool) {
	g := r.gateway
	r.mu.Lock()
	if r.table == nil {
		r.mu.Unlock()
		return
	}
	winners, losers := r.admission.draw(last)
	r.refuse(losers)
	clients := make([]int32, len(winners))
	for k := range winners {
		clients[k] = r.table.add(&winners[k].row)
		r.table.rows[clients[k]].progress = held
	}
	r.mu.Unlock()

	g.tasks.Go(func() {
		for k := range winners {
			for g.unconfirmed.Load() >= winnersUnconfirmed && sleep.For(ctx, paceInterval) {
			}
			r.mu.Lock()
			if r.table != nil {
				r.enqueue(clients[k], &winners[k].onion)
			}
			r.mu.Unlock()
		}
	})
}

// refuse tells the losers of a draw, unless too many others are still waiting to be told.
// A client that is not told learns the same from its Claim.
func (r *round) refuse(losers []requester) {
	g := r.gateway
	g.refusedFull.Add(uint64(len(losers)))
	if len(losers) == 0 || g.unsentRefusals.Load() > int64(2*r.quota) {
		return
	}

	g.unsentRefusals.Add(int64(len(losers)))
	g.tasks.Go(func() {
		defer g.unsentRefusals.Add(-int64(len(losers)))
		refusal := wire.Refused{Round: r.number, Reason: wire.Full, Open: r.number}
		to := func(k int) *requester { return &losers[k] }
		g.sendMany(background, len(losers), to, func(out *outbox, k int) { respond(out, to(k), refusal) })
	})
}

// enqueue adds a client's onion to the batch that is filling. The caller holds r.mu.
func (r *round) enqueue(client int32, o *onion.Onion) {
	g := r.gateway
	if r.batch == nil {
		b := g.batches.Get().(*batch)
		b.full = make(chan struct{})
		r.batch = b
		g.tasks.Go(func() { r.submit(b) })
	}
	g.unconfirmed.Add(1)
	r.table.rows[client].progress = submitted
	r.batch.onions = append(r.batch.onions, *o)
	r.batch.clients = append(r.batch.clients, client)

	if len(r.batch.onions) == relay.MaxBatch {
		close(r.batch.full)
		r.batch = nil
	}
}

// linger is how long a batch waits to fill. Each batch costs a call and two syncs for
// each shard, so the wait is long, but it shrinks as the deadline nears. A client sends its
// upload again after a third of the time that is left. Accepted must come well before
// that, or the repeats would double a burst.
func (r *round) linger() time.Duration {
	g := r.gateway
	longest := max(100*time.Millisecond, g.Net.Period/60)
	left := g.Net.Deadline(r.number).Sub(g.Relay.Now())
	return min(longest, max(left/8, minLinger))
}

func (r *round) submit(b *batch) {
	g := r.gateway
	select {
	case <-b.full:
	case <-time.After(r.linger()):
	case <-g.ctx.Done():
	}

	r.mu.Lock()
	if r.batch == b {
		r.batch = nil
	}
	r.mu.Unlock()

	// After an error the onions may still be in the round, so their clients are not refused.
	// They learn the result from the round's outcome.
	g.Relay.Submit(g.ctx, r.number, b.onions, relay.Progress{
		Accepted: func(onions []int) { r.advance(b, onions, accepted) },
		Held:     func(onions []int) { r.advance(b, onions, held) },
	})

	g.unconfirmed.Add(-int64(len(b.onions)))
	b.onions = b.onions[:0]
	b.clients = b.clients[:0]
	g.batches.Put(b)
}

// advance records the progress of some of a batch's onions, and tells their clients
// if they are accepted. The encryption and the sending happen outside the lock.
func (r *round) advance(b *batch, onions []int, to progress) {
	g := r.gateway
	out := g.newOutbox()
	defer out.release()

	for some := range slices.Chunk(onions, batchSize) {
		uploaders := out.requesters[:0]

		r.mu.Lock()
		for _, k := range some {
			if r.table == nil {
				break // the round has ended
			}
			r.table.rows[b.clients[k]].progress = to
			for row := range r.table.rowsOf(b.clients[k]) {
				if to == accepted && row.uploaded {
					uploaders = append(uploaders, row.requester)
				}
			}
		}
		r.mu.Unlock()

		g.sendAcceptedToAll(out, uploaders, r.number)
	}
}

// sendAcceptedToAll uses the datagrams' pace for both transports. The pace of TLS is for outcomes,
// and would delay Accepted in a burst until their clients gave up.
func (g *Gateway) sendAcceptedToAll(out *outbox, uploaders []requester, round uint64) {
	for some := range slices.Chunk(uploaders, batchSize) {
		if g.datagramPace.limiter.WaitN(g.ctx, len(some)) != nil {
			return
		}
		for k := range some {
			g.sendAccepted(out, &some[k], round)
		}
		out.flush()
	}
}
