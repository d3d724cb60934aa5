package gateway

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A peer is where a request came from: a TLS connection, or else a UDP address. It holds
// no pointer, so the garbage collector need not scan a table of them, and a table keeps no
// closed connection alive.
type peer struct {
	stream uint64 // the connection's number, which is never zero
	ip     [16]byte
	port   uint16
	local  [16]byte // the address of this machine that the datagram was sent to
}

// A requester is the sender of a request. It holds all that is needed to answer, now or later.
type requester struct {
	peer     peer
	request  ticket.RequestID
	ticket   ticket.Contents
	sealedBy ticket.KeyID // the key that the ticket was sealed under
}

// An outbox seals one goroutine's responses. It collects datagrams, so that one system call
// sends many. What goes to a TLS connection is passed on at once.
type outbox struct {
	gateway   *Gateway
	datagrams []Datagram
	sealed    []byte // the datagrams' bytes, one after another
	flushed   int    // counts the datagrams that have been sent

	// These are scratch space for the outbox's user.
	frames     [ticket.MaxSize]byte
	requesters [batchSize]requester
}

// batchSize is the most datagrams for one system call.
const batchSize = 64

// newOutbox returns an outbox, which the caller must release.
func (g *Gateway) newOutbox() *outbox { return g.outboxes.Get().(*outbox) }

// release sends what is left.
func (o *outbox) release() {
	o.flush()
	o.gateway.outboxes.Put(o)
}

// scratch returns an empty buffer for frames. It is valid until the next call.
func (o *outbox) scratch() []byte { return o.frames[:0] }

// respond sends one frame.
func respond[F wire.Frame](o *outbox, to *requester, f F) { o.send(to, wire.Append(o.scratch(), f)) }

// sendWithTicket is send for frames that may include a Ticket. A Ticket names the newest
// edition, so a TLS connection is first sent that edition, unless it has been already.
func (o *outbox) sendWithTicket(to *requester, frames []byte) {
	if s := o.gateway.stream(to.peer.stream); s != nil {
		s.sendEdition()
	}
	o.send(to, frames)
}

// send seals frames as one response. It does not keep them.
func (o *outbox) send(to *requester, frames []byte) {
	start := len(o.sealed)
	o.sealed = slices.Grow(o.sealed, len(frames)+ticket.ResponseOverhead)
	o.sealed = ticket.AppendResponse(o.sealed, &to.ticket.Key, o.gateway.Self.Index, to.request, frames)

	if to.peer.stream != 0 {
		if s := o.gateway.stream(to.peer.stream); s != nil {
			s.send(wire.Append(o.scratch(), wire.Sealed(o.sealed[start:])))
		}
		o.sealed = o.sealed[:start]
		return
	}

	o.datagrams = append(o.datagrams, Datagram{
		Peer:  netip.AddrPortFrom(netip.AddrFrom16(to.peer.ip).Unmap(), to.peer.port),
		Local: netip.AddrFrom16(to.peer.local).Unmap(),
		Data:  o.sealed[start:],
	})
	if len(o.datagrams) == batchSize {
		o.flush()
	}
}

func (o *outbox) flush() {
	if len(o.datagrams) > 0 {
		o.gateway.writeDatagrams(o.datagrams)
		o.flushed += len(o.datagrams)
	}
	o.datagrams = o.datagrams[:0]
	o.sealed = o.sealed[:0]
}

// A pace limits the rate at which one transport sends responses in bulk, such as a round's
// outcomes. A gateway can send those faster than its machine's network interface takes
// them, and the interface then drops the excess without telling the sender. Immediate
// answers never wait, but responses in bulk leave room for them.
type pace struct {
	limiter *rate.Limiter
	answers *rate.Limiter // limits how much of limiter's rate immediate answers can take
	step    int           // how many responses wait for the limiter together
	urgent  atomic.Int64  // how many goroutines are sending urgent responses
}

// paceInterval is the longest time whose packets may be sent together.
const paceInterval = 5 * time.Millisecond

// newPace takes a rate of zero as no limit. A step is at least the given number of responses, and
// at least a millisecond's worth, because a sender has to be woken for each.
func newPace(perSecond, step int) *pace {
	step = max(step, perSecond/1000)
	p := &pace{limiter: rate.NewLimiter(rate.Inf, 0), answers: rate.NewLimiter(0, 0), step: step}
	if perSecond > 0 {
		p.limiter = rate.NewLimiter(rate.Limit(perSecond), step+perSecond/int(time.Second/paceInterval))
		p.answers = rate.NewLimiter(rate.Limit(perSecond)*3/4, step+perSecond/int(time.Second/readPause))
	}
	return p
}

// charge accounts for packets that did not wait for this pace, such as immediate answers. They can
// take three quarters of it and no more, so that a flood of requests cannot stop the outcomes.
func (p *pace) charge(answers int) {
	if now := time.Now(); p.answers.AllowN(now, answers) {
		p.limiter.ReserveN(now, answers)
	}
}

// An urgency says whether responses must wait for more important ones.
type urgency bool

const (
	urgent     urgency = true
	background urgency = false // these are sent only while no urgent ones are
)

// sendMany calls send for each k from 0 to n-1, at the pace of the transport of to(k).
// The two transports send at the same time.
func (g *Gateway) sendMany(u urgency, n int, to func(k int) *requester, send func(out *outbox, k int)) {
	var streams, datagrams []int32
	for k := range n {
		if to(k).peer.stream != 0 {
			streams = append(streams, int32(k))
		} else {
			datagrams = append(datagrams, int32(k))
		}
	}

	done := make(chan struct{})
	go func() {
		defer close(done)
		g.sendPaced(g.streamPace, u, streams, send)
	}()
	g.sendPaced(g.datagramPace, u, datagrams, send)
	<-done
}

func (g *Gateway) sendPaced(p *pace, u urgency, all []int32, send func(out *outbox, k int)) {
	if u == urgent {
		p.urgent.Add(1)
		defer p.urgent.Add(-1)
	}
	out := g.newOutbox()
	defer out.release()

	for some := range slices.Chunk(all, p.step) {
		for u == background && (p.urgent.Load() > 0 || waitForBoth.Load() && g.streamPace.urgent.Load() > 0) && sleep.For(g.ctx, paceInterval) {
		}
		if p.limiter.WaitN(g.ctx, len(some)) != nil {
			return
		}
		if p == g.streamPace {
			g.datagramPace.charge(len(some)) // the same interface has to take both
		}
		for _, k := range some {
			send(out, int(k))
		}
		out.flush()
	}
}

// waitForBoth is an experiment's switch: second copies also wait for the outcomes of TLS clients.
var waitForBoth atomic.Bool
