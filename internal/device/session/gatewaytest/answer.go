package gatewaytest

import (
	"crypto/rand"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// AskAfter is what a real gateway would put in Accepted, if rounds took Latency.
const AskAfter = Latency*5/4 + 600*time.Millisecond

func (c *Conn) handle(f wire.Frame) {
	if c.w.Mode(c.Gateway) != Up {
		return
	}
	c.w.record(Event{Gateway: c.Gateway, Frame: f, Datagram: c.Datagram, Hedged: c.Hedged})
	if c.w.Script == nil || !c.w.Script(c, f) {
		c.answer(f)
	}
}

func (c *Conn) answer(f wire.Frame) {
	open := c.w.Net.RoundAt(time.Now())
	switch f := f.(type) {
	case wire.Fetch:
		c.sendEdition()
		c.w.tasks.Go(func() { c.sendWhenEnded(f.Round) })
	case wire.Poll:
		c.answerPoll(f.Round, open)
	case wire.Claim:
		if latency, _ := c.w.Takes(f.Round); !c.Hedged && time.Since(c.w.Net.Deadline(f.Round)) < latency {
			c.Send(wire.Waiting{Round: f.Round, State: wire.Slow})
		}
		c.Owe(f.Round, f.ID)
	case wire.Upload:
		switch {
		case f.Round < open:
			c.Send(wire.Refused{Round: f.Round, Reason: wire.Late, Open: open})
		case f.Round > open:
			c.Send(wire.Refused{Round: f.Round, Reason: wire.Early, Open: open})
		default:
			c.w.Take(f)
			c.Accept(f.Round)
			c.Owe(f.Round, f.Onion.ID())
		}
	}
}

func (c *Conn) answerPoll(round, open uint64) {
	frames := []wire.Frame{c.newTicket(open)}
	switch {
	case round < open || round > open+2:
		frames = append(frames, c.w.announcements(open)...)
	case c.w.Announced(round):
		frames = append(frames, c.w.Announce(round))
	default:
		frames = append(frames, wire.Waiting{Round: round, State: wire.Slow})
	}
	c.Send(frames...)
}

// Accept sends what answers an upload: Accepted, a ticket and the next announcement.
func (c *Conn) Accept(round uint64) {
	c.ticket.Accepted = round
	accepted := wire.Accepted{Round: round, AskAfterMillis: uint32(AskAfter.Milliseconds())}
	c.Send(append([]wire.Frame{accepted, c.newTicket(round)}, c.w.announcements(round+1)...)...)
}

// newTicket makes a ticket with a new key.
func (c *Conn) newTicket(open uint64) wire.Ticket {
	c.sendEdition()
	contents := c.ticket
	contents.Issued = open
	rand.Read(contents.Key[:])

	newest := c.w.Net.Newest()
	return wire.Ticket{Edition: uint64(newest.Edition), From: newest.From, Key: contents.Key, Ticket: c.w.sealingKey().Seal(&contents)}
}

func (w *World) announcements(rounds ...uint64) (frames []wire.Frame) {
	for _, round := range rounds {
		if w.Announced(round) {
			frames = append(frames, w.Announce(round))
		}
	}
	return frames
}

// A pendingReply is an outcome that a gateway has yet to send to one destination.
type pendingReply struct {
	gateway int
	round   uint64
	stream  *stream
	socket  *socket
}

// Owe sends an onion's outcome when the round ends, in answer to the client's latest
// request for that round.
func (c *Conn) Owe(round uint64, id onion.ID) {
	w := c.w
	latency, aborts := w.Takes(round)
	ends := w.Net.Deadline(round).Add(latency)
	send := func(to *Conn) {
		if aborts {
			to.Send(wire.Outcome{Round: round, Status: wire.Aborted})
		} else {
			to.Send(w.Outcome(round, id))
		}
	}
	// A request that comes just as the round ends always gets an answer of its own. Otherwise
	// the number of outcomes would depend on a race.
	if !time.Now().Before(ends) {
		send(c)
		return
	}

	key := pendingReply{gateway: c.Gateway, round: round, stream: c.stream, socket: c.socket}
	w.mu.Lock()
	w.owed[key] = c
	w.mu.Unlock()

	w.tasks.Go(func() {
		if !c.sleepUntil(ends) {
			return
		}
		w.mu.Lock()
		latest := w.owed[key]
		delete(w.owed, key)
		w.mu.Unlock()
		if latest != nil {
			send(latest)
		}
	})
}
