package sim

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// These routes have a request, or an answer, that grows with the clients. So do cells; see cellOf.
var (
	growingRequests = []string{"append", "copy", "lookup", "prefetch", "exclusions"}
	growingAnswers  = []string{"onions", "rest", "output", "reply", "table", "kept", "lookup", "prefetch", "exclusions"}
)

// cellPadding is about the size of a real cell, over that of its onions. A simulated one is mostly padding.
const cellPadding = 1.1

// A cell is one bucket's part of a shard.
type cell struct {
	step   string  // names the work that makes all of the shard's cells
	onions int     // in the shard, without noise
	bytes  float64 // of this cell, for each real client that a simulated one stands for
}

// cellOf reads a cell's size from the ledger. It returns an empty one for other paths.
func (w *world) cellOf(position int, path string) cell {
	route := routeOf(path)
	if route != "cell" && route != "earlycell" && route != "back" {
		return cell{}
	}
	var round uint64
	var shard int
	fmt.Sscanf(path, "/"+route+"/%d/%d", &round, &shard)

	var early, all int
	if manifest, _ := record.Early.Decode(w.value(position, round, string(record.Early))); shard < len(manifest) {
		early = manifest[shard].Len
	}
	if input, _ := record.Input.Decode(w.value(position, round, string(record.Input))); shard < len(input.Shards) {
		all = input.Source(shard).Len
	}

	c := cell{step: fmt.Sprint(route, round, shard), onions: all - early}
	size := onion.SizeAt(position + 1)
	switch route {
	case "earlycell":
		c.onions = early
	case "back":
		c.onions = all
		size = onion.ReplySizeAt(position + 1)
	}
	buckets := w.net.At(round).Positions[min(position, onion.Positions-1)].Shards
	c.bytes = float64(c.onions*size) * cellPadding / float64(buckets)
	return c
}

// chargeWork returns once a server has had the processor time for an answer.
func (p *process) chargeWork(ctx context.Context, req *http.Request, heartbeat func()) {
	w := p.w
	switch routeOf(req.URL.Path) {
	case "append", "copy":
		w.meet(ctx, heartbeat, p.computing(w.budget.many(logCost)*float64(req.ContentLength/onion.Size)))
	case "cell", "earlycell":
		// A worker peels a whole shard once, even if it is a backup that nobody waits for any more.
		var peeled chan struct{}
		w.do(func() {
			c := w.cellOf(p.id.Position, req.URL.Path)
			if p.peeled[c.step] == nil {
				done := make(chan struct{})
				p.peeled[c.step] = done
				w.begin(func() { close(done) }, p.computing(w.budget.many(peelCost)*float64(c.onions)))
			}
			peeled = p.peeled[c.step]
		})
		awaitClosed(ctx, peeled, heartbeat)
	}
}

// chargeRequest returns once a request has crossed both machines' links, or the caller has given up.
func (p *process) chargeRequest(req *http.Request, to netconf.ID) error {
	if !p.w.metered() {
		return nil
	}
	var growing float64
	if slices.Contains(growingRequests, routeOf(req.URL.Path)) {
		growing = float64(req.ContentLength)
	}
	return p.w.transfer(req, p.id, to, int(req.ContentLength), growing)
}

// chargeAnswer does the same for its answer, which may be nil.
func (p *process) chargeAnswer(req *http.Request, from netconf.ID, r *response) error {
	w := p.w
	if !w.metered() || r == nil {
		return nil
	}
	var growing float64
	if slices.Contains(growingAnswers, routeOf(req.URL.Path)) {
		growing = float64(r.Len())
	} else if r.status == http.StatusOK {
		w.do(func() { growing = w.cellOf(from.Position, req.URL.Path).bytes })
	}
	return w.transfer(req, from, p.id, r.Len(), growing)
}

// transfer charges one direction of a call. If that grows with the clients, growing replaces its size.
func (w *world) transfer(req *http.Request, from, to netconf.ID, size int, growing float64) error {
	ctx := req.Context()
	bytes := float64(size)
	if growing > 0 {
		bytes = growing * float64(w.budget.scale)
	}

	var links []*link
	var demands []demand
	var turns time.Duration
	w.do(func() {
		if sender, receiver := w.nodes[from].machine, w.nodes[to].machine; sender != receiver {
			links = []*link{&sender.out, &receiver.in}
			if sender.narrow != nil && sender.throughNarrow(from, to) {
				demands = append(demands, demand{on: sender.narrow, seconds: bytes, weight: 1})
			}
		}
		for _, l := range links {
			demands = append(demands, l.stream(bytes)...)
		}
		for _, id := range []netconf.ID{from, to} {
			if p := w.nodes[id].process; p != nil {
				turns += p.takeTurn()
				demands = append(demands, p.computing(bytes*byteCost))
			}
		}
	})

	if turns > 0 {
		sleep.For(ctx, turns)
	}
	if err := w.cross(ctx, 0, links...); err != nil || bytes < segmentSize {
		return err
	}
	return w.meet(ctx, func() { w.heartbeat(req, from, to) }, demands...)
}

// takeTurn charges one end of a call, and returns how long that waits for a core. Most calls are too short to be worth a job.
func (p *process) takeTurn() time.Duration {
	p.used += callCost.Seconds() / 2 // a call has a request and an answer
	cores := p.cores()
	if cores == nil || len(cores.jobs) == 0 {
		return 0
	}
	return p.w.upTo(seconds(turn.Seconds()*cores.weight/cores.rate) + 1)
}

// heartbeat tells a caller that its call is making progress, if the link is open.
func (w *world) heartbeat(req *http.Request, from, to netconf.ID) {
	var open bool
	w.do(func() { open = w.open(from, to) })
	if open {
		httptrace.ContextClientTrace(req.Context()).Got1xxResponse(http.StatusProcessing, nil)
	}
}
