package gatewaytest

import (
	"crypto/rand"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

const (
	// AskAfter is what a real gateway would put in Accepted, if rounds took Latency.
	AskAfter = Latency*5/4 + 600*time.Millisecond
	// repeatDelay is the time between the two datagrams that carry an outcome.
	repeatDelay = 300 * time.Millisecond
	// placeRounds is how long an unused place is kept.
	placeRounds = 3
)

func (c *Conn) handle(f wire.Frame) {
	if c.w.mode(c.Gateway) != Up {
		return
	}
	c.w.record(c.Gateway, f, c.Datagram)
	if c.w.Script == nil || !c.w.Script(c, f) {
		c.answer(f)
	}
}

func (c *Conn) answer(f wire.Frame) {
	open := c.w.Net.RoundAt(time.Now())
	switch f := f.(type) {
	case wire.Fetch:
		c.sendEdition()
		c.w.tasks.Go(func() { c.sendBoard(f.Round) })
	case wire.Poll:
		c.answerPoll(f.Round, open)
	case wire.Claim:
		if latency, _ := c.w.Takes(f.Round); time.Since(c.w.Net.Deadline(f.Round)) < latency {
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

// Accept sends what answers an upload: Accepted, a ticket and the next announcement. The
// first gateway to accept a client becomes its home. Its place is renewed there, and at
// any other gateway while its home is down.
func (c *Conn) Accept(round uint64) {
	if !c.hasPlace(round) {
		c.ticket.Home = uint16(c.Gateway)
	}
	if home := int(c.ticket.Home); home == c.Gateway || c.w.mode(home) != Up {
		c.ticket.Admitted = round
	}

	frames := []wire.Frame{wire.Accepted{Round: round, AskAfterMillis: uint32(AskAfter.Milliseconds())}, c.newTicket(round)}
	if !c.Datagram || c.ticket.Address == c.socket.address {
		frames = append(frames, c.w.announcements(round+1)...)
	}
	c.Send(frames...)
}

func (c *Conn) hasPlace(open uint64) bool {
	gateways := c.w.Net.Current().Positions[0].Gateways
	home := int(c.ticket.Home)
	recent := c.ticket.Admitted > 0 && c.ticket.Admitted+placeRounds >= open
	return recent && (home == c.Gateway || gateways[home].Serves())
}

// newTicket makes a ticket with a new key. The backup is the gateway after the home.
func (c *Conn) newTicket(open uint64) wire.Ticket {
	c.sendEdition()
	contents := c.ticket
	contents.Issued = open
	rand.Read(contents.Key[:])
	if c.Datagram {
		contents.Address = c.socket.address
	}

	newest := c.w.Net.Newest()
	f := wire.Ticket{Edition: uint64(newest.Edition), From: newest.From, Home: wire.NoGateway, Backup: wire.NoGateway}
	f.Key = contents.Key
	f.Ticket = c.w.sealingKey().Seal(&contents)
	if c.hasPlace(open) {
		f.Home = contents.Home
		f.Backup = (contents.Home + 1) % uint16(len(c.w.Net.Current().Positions[0].Gateways))
	}
	return f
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
	conn    *Conn
	socket  *socket
}

// Owe sends an onion's outcome when the round ends, in answer to the client's latest
// request for that round. By datagram it sends it twice.
func (c *Conn) Owe(round uint64, id onion.ID) {
	w := c.w
	key := pendingReply{gateway: c.Gateway, round: round, socket: c.socket}
	if !c.Datagram {
		key.conn = c
	}
	w.mu.Lock()
	w.owed[key] = c
	w.mu.Unlock()

	latency, aborts := w.Takes(round)
	w.tasks.Go(func() {
		if !c.sleepUntil(w.Net.Deadline(round).Add(latency)) {
			return
		}
		w.mu.Lock()
		latest := w.owed[key]
		delete(w.owed, key)
		w.mu.Unlock()
		if latest == nil {
			return
		}

		out := wire.Outcome{Round: round, Status: wire.Aborted}
		if !aborts {
			out = w.Outcome(round, id)
		}
		latest.Send(out)
		if c.Datagram && c.sleepUntil(time.Now().Add(repeatDelay)) {
			latest.Send(out)
		}
	})
}
