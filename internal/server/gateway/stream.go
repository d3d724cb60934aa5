package gateway

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"io"
	"net/netip"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/eventloop"
)

const (
	maxFrames   = 64 // from one connection in one round's window
	idlePeriods = 4
)

// A stream is one client's TLS connection. After the handshake it has no goroutine:
// the event loop calls Receive, and sending never waits.
type stream struct {
	gateway *Gateway
	conn    *eventloop.Conn
	slot    slot[*stream] // guarded by the gateway's lock

	// These belong to Receive.
	ticket       ticket.Contents
	partial      []byte // the start of a frame
	window       uint64 // the round in whose window frames were counted
	frames       int
	started      bool          // it has sent a frame
	resumedUnder *ticket.KeyID // the key of the ticket that gave it its place, until a revocation
	uploaded     bool          // an upload has been taken since this was last cleared

	mu      sync.Mutex
	edition int // the last that was sent
}

// Receive implements eventloop.Handler.
func (s *stream) Receive(data []byte, age time.Duration) {
	g := s.gateway
	if s.partial != nil {
		data = append(s.partial, data...)
		s.partial = nil
	}
	out := g.newOutbox()
	defer out.release()

	for len(data) > 0 {
		f, rest, err := wire.Parse(data)
		if errors.Is(err, io.ErrUnexpectedEOF) {
			s.partial = append([]byte{}, data...)
			return
		}
		data = rest

		if fetch, ok := f.(wire.Fetch); ok && !s.started {
			s.becomeReader(fetch, rest)
			return
		}
		if fatal := s.handle(out, f, min(age, maxAge)); fatal != 0 {
			s.send(wire.Append(nil, wire.Refused{Reason: fatal, Open: s.window}))
			s.conn.CloseAfterFlush()
			return
		}
		s.started = true
		s.extendDeadline()
	}
}

// Closed implements eventloop.Handler.
func (s *stream) Closed(error) { s.gateway.drop(s) }

func (s *stream) extendDeadline() {
	s.conn.SetDeadline(time.Now().Add(idlePeriods * s.gateway.Net.Period))
}

// greet starts the connection as a new client, and sends what any client needs first.
func (s *stream) greet() {
	g := s.gateway
	rand.Read(s.ticket.Serial[:])
	// The connection proves the IP address, but says nothing about any UDP port there.
	peer, _ := netip.ParseAddrPort(s.conn.Socket().RemoteAddr().String())
	s.ticket.Address = ticket.AddressOf(netip.AddrPortFrom(peer.Addr(), 0))

	s.sendEdition()

	// Closed rounds are left out. Their keys linger in a stall, and would tell the
	// client that its clock is ahead.
	var frames []byte
	open := g.Net.RoundAt(g.Relay.Now())
	for round := open; round <= open+2; round++ {
		frames = append(frames, g.announcement(round)...)
	}
	if len(frames) > 0 {
		s.send(frames)
	}
}

// handle takes one frame. It returns the reason to hang up, if there is one.
func (s *stream) handle(out *outbox, f wire.Frame, age time.Duration) wire.Reason {
	g := s.gateway
	if open := g.Net.RoundAt(g.Relay.Now()); s.window != open {
		s.window = open
		s.frames = 0
	}
	s.frames++
	if s.frames > maxFrames {
		return wire.Flooding
	}

	if shown, ok := f.(wire.Ticket); ok && !s.started {
		s.resume(&shown)
		return 0
	}
	s.dropStolenPlace()
	req := request{route: route{stream: s, address: s.ticket.Address, proved: true}, ticket: s.ticket, age: age}
	if !g.handle(out, &req, f) {
		return wire.Malformed
	}
	s.ticket = req.ticket
	if s.uploaded {
		s.uploaded = false
		g.moveSlot(s, g.slots.upload)
	}
	return 0
}

// resume gives the connection the serial and the place of an earlier ticket. A ticket
// travels in the clear in datagrams, so the client must show its key too.
func (s *stream) resume(shown *wire.Ticket) {
	contents, err := s.gateway.openTicket(&shown.Ticket)
	if err != nil || subtle.ConstantTimeCompare(contents.Key[:], shown.Key[:]) != 1 {
		return
	}
	s.ticket.Serial = contents.Serial
	s.ticket.Admitted = min(contents.Admitted, s.window+1)
	s.ticket.Home = contents.Home
	s.resumedUnder = new(shown.Ticket.KeyID())
}

// dropStolenPlace gives up a place that came from a ticket which a thief could have forged.
func (s *stream) dropStolenPlace() {
	if s.resumedUnder == nil {
		return
	}
	if _, err := s.gateway.roster.key(*s.resumedUnder); errors.Is(err, errRetiring) || errors.Is(err, errStolen) {
		s.ticket.Admitted = 0
		rand.Read(s.ticket.Serial[:]) // or repeating an upload would bring the place back
		s.resumedUnder = nil
	}
}

// sendEdition sends the newest edition, unless it has been sent.
func (s *stream) sendEdition() {
	newest := s.gateway.newestEdition()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.edition < newest.number {
		s.edition = newest.number
		s.conn.SendShared(newest.frames)
	}
}

// send never waits. It closes the connection of a client that does not read.
func (s *stream) send(frames []byte) { s.conn.Send(frames) }

func (s *stream) close() { s.conn.Close() }
