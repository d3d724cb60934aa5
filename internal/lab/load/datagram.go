package load

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/app/session/core"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A datagramClient is the real client's state machine, and the application above it. It
// has no goroutine, socket or timer of its own. Its loop's lock guards it.
type datagramClient struct {
	machine core.Machine
	pending []pendingOnion
	conn    *ticketConn // nil unless it is dialing or connected

	number  int32 // among the generator's clients
	index   int32 // among its loop's
	wakeAt  int64 // the slot of its timer; earlier entries in the schedule are stale
	parked  int32 // its latest parked outcome, from 1
	sent    uint32
	moves   uint16   // how often it has changed its address
	pin     uint16   // the only gateway that it uses, from 1; 0 for any
	told    roundSet // the rounds whose announcement it has
	started bool
	away    bool
	slow    bool // it reads outcomes slowly
}

// A pendingOnion is one that the client has been handed, and whose outcome it lacks.
type pendingOnion struct {
	plan  *plan
	onion *onion.Onion
	batch *batch
	// waitUntil ends the wait for datagrams to be known to work; see startPending.
	waitUntil time.Time
	started   bool // the machine has a request for it
	uploaded  bool
	accepted  bool
}

// A batch counts the onions of one call of send that have no outcome yet.
type batch struct {
	left atomic.Int32
	done chan struct{}
}

func (b *batch) finishOne() {
	if b.left.Add(-1) == 0 {
		close(b.done)
	}
}

// A roundSet holds a few consecutive rounds, each at its number modulo the length.
type roundSet [4]uint64

func (s *roundSet) add(round uint64)      { s[round%uint64(len(s))] = round }
func (s *roundSet) has(round uint64) bool { return s[round%uint64(len(s))] == round }

func (c *datagramClient) pendingFor(round uint64) *pendingOnion {
	for k := range c.pending {
		if c.pending[k].plan.round == round {
			return &c.pending[k]
		}
	}
	return nil
}

// finish ends the wait for a round's onion.
func (c *datagramClient) finish(round uint64) {
	p := c.pendingFor(round)
	if p == nil {
		return
	}
	p.batch.finishOne()

	last := len(c.pending) - 1
	*p = c.pending[last]
	c.pending[last] = pendingOnion{}
	c.pending = c.pending[:last]
}

// source is the address to send from. It is not valid if clients share the host's.
func (l *loop) source(c *datagramClient) netip.Addr {
	if !l.ownAddresses {
		return netip.Addr{}
	}
	return loopbackAddress(l.g.numbers.inRecord(int(c.number)), int(c.moves))
}

func (l *loop) socketOf(c *datagramClient) int { return (int(c.index) + int(c.moves)) % len(l.sockets) }

// start gives a client a new machine, whose first action is to dial.
func (l *loop) start(c *datagramClient, gateway int) {
	c.machine = core.New(core.Config{Net: l.g.net, Gateway: gateway, Seed: rand.Uint64()}, time.Now())
	c.told = roundSet{}
	c.started = true
}

// step carries out a client's actions, and sets its timer. It follows every event.
func (l *loop) step(c *datagramClient) {
	if !c.started {
		return
	}
	now := time.Now()
	retry := l.startPending(c, now)
	if c.away && len(c.pending) == 0 && c.conn == nil && c.machine.Status(now).Datagrams {
		c.wakeAt = 0 // it keeps its ticket, and is silent until it is back
		return
	}

	for {
		a := c.machine.Next(now)
		if c.pin != 0 {
			a.Gateway = int(c.pin - 1)
		}
		switch a.Kind {
		case core.Wait:
			if !retry.IsZero() && retry.Before(a.Until) {
				a.Until = retry
			}
			l.setTimer(c, a.Until)
			return
		case core.Dial:
			l.dial(c, a.Gateway, a.Until.Sub(now))
		case core.HangUp:
			l.hangUp(c)
		case core.Write:
			l.sending(c, c.conn.gateway, c.machine.Frame(a), now)
			c.conn.write(c.machine.AppendFrame(nil, a))
		case core.Send:
			l.sendRequest(c, a, now)
		case core.Fail:
			l.failed(c, a.Round, now)
		}
	}
}

// firstProbe is how long a new client is given to find out whether datagrams work.
const firstProbe = 3 * time.Second

// startPending gives the machine the onions that are ready. It returns when to look again
// if one is not.
func (l *loop) startPending(c *datagramClient, now time.Time) (retry time.Time) {
	for k := len(c.pending) - 1; k >= 0; k-- {
		p := &c.pending[k]
		if p.started {
			continue
		}
		round := p.plan.round
		deadline := l.g.net.Deadline(round)
		// A real client could not have built its onion without being told the keys. The
		// clients of a flood belong to one attacker, who needs to be told only once.
		hasKeys := c.told.has(round) || int(c.number) >= l.g.numbers.regular

		switch {
		case p.uploaded && now.Before(deadline):
			c.machine.Deliver(now, round, p.onion)
			p.started = true
		case p.uploaded:
			c.machine.Claim(now, round, p.onion.ID())
			p.started = true
		case !hasKeys && !now.Before(deadline):
			c.finish(round)
		case !hasKeys:
			c.machine.Want(now, round)
			retry = deadline
		case now.Before(p.waitUntil) && !c.machine.Status(now).Datagrams:
			// An upload during the first handshake would keep that connection open all round.
			retry = p.waitUntil
		default:
			c.machine.Deliver(now, round, p.onion)
			p.started = true
		}
	}
	return retry
}

// failed handles a request that ended without an outcome. An onion that was uploaded is
// claimed anyway, since the machine may have replaced one that uploaded it too.
func (l *loop) failed(c *datagramClient, round uint64, now time.Time) {
	p := c.pendingFor(round)
	if p != nil && p.uploaded {
		c.machine.Claim(now, round, p.onion.ID())
		return
	}
	c.finish(round)
}

// sending records a frame that the machine is about to send.
func (l *loop) sending(c *datagramClient, gateway int, f wire.Frame, now time.Time) {
	if upload, ok := f.(wire.Upload); ok {
		c.pendingFor(upload.Round).uploaded = true
	}
	l.g.recorder.sawAt(int(c.number), gateway, f, now)
}

func (l *loop) sendRequest(c *datagramClient, a core.Action, now time.Time) {
	f := c.machine.Frame(a)
	first := false
	if upload, ok := f.(wire.Upload); ok {
		first = !c.pendingFor(upload.Round).uploaded
	}
	l.sending(c, a.Gateway, f, now)

	id := c.nextID()
	if _, poll := f.(wire.Poll); !poll {
		held, _ := c.machine.Ticket()
		l.requests[0][id] = sentRequest{key: held.Key, gateway: uint16(a.Gateway), stream: uint16(a.Gateway), round: a.Round}
	}
	data := c.machine.AppendDatagram(l.buffer(), a, id)
	if first {
		l.scheduleRetries(c, c.pendingFor(a.Round), a.Gateway, data)
	}
	l.transmit(c, l.socketOf(c), a.Gateway, data)
}

// receiveFrame records a frame from either transport, and passes it to the machine.
func (l *loop) receiveFrame(c *datagramClient, from *core.Source, gateway int, f wire.Frame, at time.Time) {
	if announce, ok := f.(wire.Announce); ok {
		if !l.verified(&announce.Announcement) {
			return
		}
		c.told.add(announce.Keys.Round)
	}
	l.g.recorder.sawAt(int(c.number), gateway, f, at)

	done := c.machine.Receive(at, from, f)
	switch f := f.(type) {
	case wire.Accepted:
		l.accepted(c, gateway, f.Round)
	case wire.Outcome:
		if done {
			l.g.recorder.delivered(int(c.number), f, at)
			c.finish(f.Round)
		}
	}
}

// keysLead is how many periods before its upload a client that lacks the keys asks for them.
const keysLead = 0.25

// arrange prepares a loop's clients for the start of a round.
func (l *loop) arrange(p *plan) {
	pin := uint16(1 + l.pool.nth(p.Hostile.Gateway))
	scouts := 0
	for k := range l.clients {
		c := &l.clients[k]
		part := &p.parts[c.number]
		c.away = part.Away || part.TLS
		c.slow = part.Reader == workload.Slowly
		c.pin = 0
		if part.Pinned {
			c.pin = pin
		}
		if c.away || part.Act == workload.Flood {
			continue
		}

		if part.Churn != workload.Stay {
			l.at(l.g.at(p.round, part.ChurnAt), func() { l.churn(c, p.round, part.Churn) })
		}
		if c.told.has(p.round) {
			continue
		}
		// The first few ask at once, since the generator needs the keys to build any onion.
		ask := l.g.at(p.round, part.Due-keysLead)
		if scouts < maxScouts {
			scouts++
			ask = l.startTime(c).Add(slot)
		}
		l.at(ask, func() {
			if c.started && !c.told.has(p.round) {
				l.unpark(c)
				c.machine.Want(time.Now(), p.round)
				l.step(c)
			}
		})
	}
	l.slowRate = p.Readers.Rate
}

// churn moves a client to a new address and port, of which the machine is not told.
func (l *loop) churn(c *datagramClient, round uint64, change workload.Change) {
	l.unpark(c)
	c.moves++
	if change != workload.Replace || !c.started {
		return
	}

	l.g.recorder.mark(round, int(c.number), check.Dropped)
	l.replaced[c.index] = append(l.replaced[c.index], round)
	l.hangUp(c)
	l.start(c, -1)
	for k := range c.pending {
		c.pending[k].started = false
	}
	l.step(c)
}

// hand gives a client its onion.
func (l *loop) hand(c *datagramClient, p *plan, o *onion.Onion, b *batch) {
	l.unpark(c)
	part := p.parts[c.number]
	if part.Act == workload.WrongLength || part.Act == workload.WrongRound {
		l.sendBad(c, p, o)
		b.finishOne()
		return
	}

	pending := pendingOnion{plan: p, onion: o, batch: b}
	if part.Reader == workload.Never {
		l.sendUnread(c, pending)
		return
	}
	now := time.Now()
	pending.waitUntil = now.Add(min(firstProbe, l.g.net.Deadline(p.round).Sub(now)/2))
	c.pending = append(c.pending, pending)
	l.step(c)
}

// send hands the onions to those of the clients that use datagrams in this round. The
// channel is closed when all of their outcomes are known, or can no longer be learnt.
func (d *datagramClients) send(ctx context.Context, p *plan, clients []int, onions []onion.Onion) <-chan struct{} {
	b := &batch{done: make(chan struct{})}
	b.left.Store(1)
	defer b.finishOne()

	for n, l := range d.loops {
		l.do(func() {
			for k, number := range clients {
				part := &p.parts[number]
				if part.TLS || int(d.places[number])%len(d.loops) != n || ctx.Err() != nil {
					continue
				}
				c := &l.clients[int(d.places[number])/len(d.loops)]
				l.g.recorder.mark(p.round, number, check.Handed)
				b.left.Add(1)

				// A datagram cannot be sent in parts, so all of it is withheld.
				if withhold := p.group(*part).Withhold; withhold > 0 {
					l.at(l.g.at(p.round, part.Due+withhold), func() { l.hand(c, p, &onions[k], b) })
				} else {
					l.hand(c, p, &onions[k], b)
				}
			}
		})
	}
	return b.done
}
