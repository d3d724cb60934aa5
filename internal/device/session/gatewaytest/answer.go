package gatewaytest

import (
	"crypto/rand"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A Conn is one request, and a gateway's way back to its client. The ID of an upload is filled in too.
type Conn struct {
	wire.Request
	Gateway  int
	Datagram bool

	w        *World
	stream   *stream // nil for a datagram
	socket   *socket // nil on a connection
	state    ticket.State
	exchange wire.Exchange
}

// Serial identifies a running client from one handshake to the next.
func (c *Conn) Serial() ticket.Serial { return c.state.Serial }

// Close ends the connection. It does nothing for a datagram.
func (c *Conn) Close() {
	if c.stream != nil {
		c.stream.close()
	}
}

// handleRequest handles a sealed request. It ignores one whose ticket is unknown.
func (c Conn) handleRequest(request []byte) {
	tickets := []ticket.Ticket{wire.TicketOf(request)}
	e := c.w.findEpoch(tickets[0].Epoch())
	if e == nil {
		return
	}

	keys, states, ok := make([]ticket.ClientKey, 1), make([]ticket.State, 1), make([]bool, 1)
	issuer := e.Issuer(rand.Reader)
	issuer.Keys(keys, tickets)
	issuer.Read(states, tickets, c.open())
	c.state = states[0]
	c.exchange = wire.Exchange{Key: keys[0], Nonce: wire.NonceOf(request), Gateway: uint16(c.Gateway)}
	if new(wire.Sealer).OpenRequests(ok, [][]byte{request}, keys, uint16(c.Gateway)); !ok[0] {
		return
	}

	c.Request = must(wire.ParseRequest(request))
	if c.Kind == wire.Upload {
		c.ID = c.Onion.ID(c.Shard)
	}
	c.w.record(Event{Gateway: c.Gateway, Message: core.Message(c.Kind), Request: c.Request, Datagram: c.Datagram})
	if c.w.Script == nil || !c.w.Script(&c) {
		c.Serve()
	}
}

func (c *Conn) open() uint64 { return c.w.Net.RoundAt(time.Now()) }

// Serve does what a healthy gateway does with the request.
func (c *Conn) Serve() {
	switch open := c.open(); {
	case c.Kind == wire.Claim:
		if latency, _ := c.w.Takes(c.Round); !c.Datagram && time.Since(c.w.Net.Deadline(c.Round)) < latency {
			c.Tell(wire.Pending)
		}
		c.Owe()
	case c.Kind == wire.Keys && open <= c.Round && c.Round <= open+2:
		c.Answer(wire.Ready)
	case c.Kind == wire.Upload && c.Round == open:
		c.w.Take(c.Request)
		c.Answer(wire.Accepted)
		c.Owe()
	default:
		c.SayOpen(open)
	}
}

// Answer sends an Answer, with a ticket and keys if the status and the hooks allow them.
func (c *Conn) Answer(status wire.Status) { c.SendAnswer(c.NewAnswer(status, c.open())) }

// SayOpen answers that another round is open, and sends its keys.
func (c *Conn) SayOpen(round uint64) { c.SendAnswer(c.NewAnswer(wire.OtherRound, round)) }

// NewAnswer returns the Answer of a gateway at which a given round is open.
func (c *Conn) NewAnswer(status wire.Status, open uint64) wire.Answer {
	w := c.w
	a := wire.Answer{Status: status, Share: wire.Everybody, Expected: wire.SpanOf(min(Latency, w.Net.Period/2), w.Net.Period), Edition: uint8(w.edition()), Open: open}
	if status == wire.Accepted {
		c.state.Accepted = c.Round
	}
	if status.BringsTicket() {
		credentials := make([]ticket.Credential, 1)
		w.epoch().Issuer(rand.Reader).Issue(credentials, []ticket.State{c.state})
		a.Credential = credentials[0]
	}

	if round := a.KeysRound(&c.Request); w.Announced(round) {
		a.HasKeys = true
		a.Keys = wire.PackKeys(new(w.Announce(round)))
		a.Shard = uint16(c.Gateway % 2)
	}
	if w.Amend != nil {
		w.Amend(c, &a)
	}
	return a
}

// SendAnswer sends any Answer.
func (c *Conn) SendAnswer(a wire.Answer) {
	c.seal(func(s *wire.Sealer, b []byte) []byte { return s.Answer(b, &c.exchange, &a) })
}

// Tell sends an Outcome with neither a reply nor a proof.
func (c *Conn) Tell(status wire.Status) { c.Send(wire.Outcome{Status: status}) }

// Send sends any Outcome.
func (c *Conn) Send(o wire.Outcome) {
	c.seal(func(s *wire.Sealer, b []byte) []byte { return s.Outcome(b, &c.exchange, &o) })
}

func (c *Conn) seal(build func(*wire.Sealer, []byte) []byte) {
	s := wire.Sealer{Random: rand.Reader}
	message := build(&s, make([]byte, wire.MaxDatagram))
	s.Flush()
	c.SendBytes(message)
}

// SendBytes sends any message. A gateway that is not up sends none.
func (c *Conn) SendBytes(message []byte) {
	switch {
	case c.w.Mode(c.Gateway) != Up:
	case c.Datagram:
		c.w.carry(false, func() { c.socket.deliver(message) })
	default:
		c.stream.out <- wire.AppendFramed(nil, message)
	}
}

// A pendingReply is an outcome that a gateway has yet to send to one destination.
type pendingReply struct {
	gateway int
	round   uint64
	id      onion.ID
	stream  *stream
	socket  *socket
}

// Owe sends the onion's outcome when the round ends, in response to the client's latest request for it.
func (c *Conn) Owe() {
	w := c.w
	latency, aborts := w.Takes(c.Round)
	ends := w.Net.Deadline(c.Round).Add(latency)
	send := func(to *Conn) {
		if aborts {
			to.Send(w.Proved(c.Round, wire.Aborted))
		} else {
			to.Send(w.Outcome(c.Round, c.ID))
		}
	}
	// A request that comes just as the round ends always gets an answer of its own. Otherwise
	// the number of outcomes would depend on a race.
	if !time.Now().Before(ends) {
		send(c)
		return
	}

	key := pendingReply{c.Gateway, c.Round, c.ID, c.stream, c.socket}
	w.mu.Lock()
	w.owed[key] = c
	w.mu.Unlock()

	w.start(func() {
		if !sleepUntil(w.ctx, ends) {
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
