package gateway

import (
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
)

// A batch is uploads for one round that are submitted together.
type batch struct {
	onions  []onion.Onion
	clients []int32       // their indexes in the round's table
	full    chan struct{} // closed when it has relay.MaxBatch onions
}

// maxUnconfirmed bounds the uploads that wait for an intake log, at about 70 MB.
const maxUnconfirmed = 1 << 17

// minLinger limits the rate of calls to the shards in the last moments before the deadline.
const minLinger = 25 * time.Millisecond

// upload takes an onion, or answers a repeat of one. refusal says why a new onion
// cannot be taken now, if it cannot. upload returns the refusal to send, if any.
func (r *round) upload(out *outbox, req *request, f *wire.Upload, refusal wire.Refused) wire.Refused {
	g := r.gateway
	id := f.Onion.ID()
	req.route.uploaded = true
	refuse := func(why wire.Reason) wire.Refused {
		refusal.Reason = why
		return refusal
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	if r.table == nil {
		return refuse(wire.Late)
	}
	index, known := r.table.bySerial[req.ticket.Serial]
	switch {
	case known && r.table.clients[index].id != id:
		return refuse(wire.Second)
	case known && r.table.clients[index].progress != claimed:
		// A new connection must learn of the place that the first upload was given.
		req.ticket.Admitted = r.table.clients[index].admitted
		req.ticket.Home = r.table.clients[index].home
		r.answerRepeat(out, index, r.table.update(index, &req.route))
		return refuse(0)
	case refusal.Reason != 0:
		return refusal
	case g.unconfirmed.Load() >= maxUnconfirmed:
		return refuse(wire.Closed)
	}

	if retry, admitted := g.admit(req, r.number); !admitted {
		g.refusedFull.Add(1)
		refusal.RetryMillis = millis(retry)
		return refuse(wire.Full)
	}
	var to *route
	if known {
		to = r.table.update(index, &req.route)
	} else {
		if len(r.table.clients) == 0 {
			r.table = newTable(int(g.lastTable.Load()) * 33 / 32)
		}
		index = r.table.add(req, id)
		to = &r.table.clients[index].route
	}
	c := &r.table.clients[index]
	c.progress = submitted
	c.admitted = req.ticket.Admitted
	c.home = req.ticket.Home
	if req.route.stream != nil {
		req.route.stream.uploaded = true
	}

	r.enqueue(index, &f.Onion)
	r.answerRepeat(out, index, to)
	return refuse(0)
}

// answerRepeat says what has become of an upload so far. While it is simply on its
// way nothing is said, so that a client leaves a gateway that cannot reach the logs.
// The caller holds r.mu.
func (r *round) answerRepeat(out *outbox, index int32, to *route) {
	g := r.gateway
	c := &r.table.clients[index]
	switch {
	case c.progress == accepted:
		r.sendAccepted(out, c, to)
	case c.progress == held || !g.Relay.IsOpen(r.number):
		r.sendWaiting(out, to)
	}
}

func (r *round) sendWaiting(out *outbox, to *route) {
	frames := wire.Append(out.scratch(), r.gateway.waiting(r.number))
	if to.spend(len(frames), outcomeCost) {
		out.send(to, frames)
	}
}

// sendAccepted also gives the client all that it needs for the next round. That keeps
// the work out of the time after the deadline, and a client that loses this answer
// sends its upload again anyway.
func (r *round) sendAccepted(out *outbox, c *client, to *route) {
	g := r.gateway
	frames := wire.Append(out.scratch(), wire.Accepted{Round: r.number, AskAfterMillis: g.askAfter.Load()})
	frames = g.appendTicket(frames, to, ticket.Contents{Serial: c.serial, Admitted: c.admitted, Home: c.home}, r.number)

	withKeys := append(frames, g.announcement(r.number+1)...)
	if to.spend(len(withKeys), outcomeCost) {
		out.sendWithTicket(to, withKeys)
	} else if to.spend(len(frames), outcomeCost) {
		out.sendWithTicket(to, frames)
	}
}

// enqueue adds an onion to the batch that is filling. The caller holds r.mu.
func (r *round) enqueue(index int32, o *onion.Onion) {
	g := r.gateway
	if r.batch == nil {
		b := &batch{full: make(chan struct{})}
		r.batch = b
		g.tasks.Go(func() { r.submit(b) })
	}
	g.unconfirmed.Add(1)
	r.batch.onions = append(r.batch.onions, *o)
	r.batch.clients = append(r.batch.clients, index)

	if len(r.batch.onions) == relay.MaxBatch {
		close(r.batch.full)
		r.batch = nil
	}
}

// linger is how long a batch waits to fill. It costs a call and two syncs for each
// shard, so the wait is long, but it shrinks as the deadline nears. A client sends its
// upload again after a third of the time that is left. The receipt must come well before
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
	defer g.unconfirmed.Add(-int64(len(b.onions)))

	// After an error the onions may still be in the round, so nothing is said:
	// the outcome will tell.
	g.Relay.Submit(g.ctx, r.number, b.onions, relay.Progress{
		Accepted: func(onions []int) { r.advance(b, onions, accepted) },
		Held:     func(onions []int) { r.advance(b, onions, held) },
	})
}

// advance records the progress of some of a batch's onions, and tells their clients
// if they are accepted. The encryption and the sending happen outside the lock.
func (r *round) advance(b *batch, onions []int, to progress) {
	var receipts []client
	r.mu.Lock()
	for _, k := range onions {
		if r.table == nil {
			break // the round has ended
		}
		c := &r.table.clients[b.clients[k]]
		c.progress = to
		if to != accepted {
			continue
		}
		for known := range r.table.routes(b.clients[k]) {
			if !known.uploaded {
				continue
			}
			// The receipt takes the route's credit with it, but for what the outcome needs.
			receipt := *c
			receipt.route = *known
			known.credit = min(known.credit, outcomeCost)
			receipts = append(receipts, receipt)
		}
	}
	r.mu.Unlock()

	out := r.gateway.newOutbox()
	defer out.release()
	for some := range slices.Chunk(receipts, batchSize) {
		if r.gateway.datagramPace.WaitN(r.gateway.ctx, len(some)) != nil {
			return
		}
		for k := range some {
			r.sendAccepted(out, &some[k], &some[k].route)
		}
		out.flush()
	}
}
