package gateway

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// What one TLS connection may cost.
const (
	maxFrames    = 64 // in one round's window
	maxUnsent    = 16 << 10
	idlePeriods  = 4
	writeTimeout = 10 * time.Second
)

// A stream is one client's TLS connection. It has one goroutine that reads, and one that
// writes only while there is something to write, so no client can make another wait.
type stream struct {
	gateway *Gateway
	socket  net.Conn
	secure  net.Conn      // the socket under TLS, once the handshake is done
	slot    slot[*stream] // guarded by the gateway's lock

	// These belong to the reading goroutine.
	ticket   ticket.Contents
	window   uint64 // the round in whose window frames were counted
	frames   int
	uploaded bool // an upload has been taken since this was last cleared

	mu      sync.Mutex
	ready   bool // past the handshake, and not closed
	unsent  []byte
	ahead   []byte        // an edition, which is written before unsent
	edition int           // the last that was sent
	writing chan struct{} // not nil while a goroutine writes; closed when it stops
}

func (s *stream) read() {
	g := s.gateway
	s.greet()
	out := g.newOutbox()

	for first := true; ; first = false {
		s.secure.SetReadDeadline(time.Now().Add(idlePeriods * g.Net.Period))
		f, err := wire.Read(s.secure)
		if err != nil && !errors.Is(err, wire.ErrMalformed) {
			return
		}
		if fetch, ok := f.(wire.Fetch); ok && first {
			s.serveReader(fetch)
			return
		}
		if fatal := s.handle(out, f, first, 0); fatal != 0 {
			s.send(wire.Append(nil, wire.Refused{Reason: fatal, Open: s.window}))
			s.drain()
			return
		}
	}
}

// greet starts the connection as a new client, and sends what any client needs first.
func (s *stream) greet() {
	g := s.gateway
	rand.Read(s.ticket.Serial[:])
	// The connection proves the IP address, but says nothing about any UDP port there.
	peer, _ := netip.ParseAddrPort(s.socket.RemoteAddr().String())
	s.ticket.Address = ticket.AddressOf(netip.AddrPortFrom(peer.Addr(), 0))

	s.mu.Lock()
	s.ready = true
	s.mu.Unlock()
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
func (s *stream) handle(out *outbox, f wire.Frame, first bool, age time.Duration) wire.Reason {
	g := s.gateway
	if open := g.Net.RoundAt(g.Relay.Now()); s.window != open {
		s.window = open
		s.frames = 0
	}
	s.frames++
	if s.frames > maxFrames {
		return wire.Flooding
	}

	if shown, ok := f.(wire.Ticket); ok && first {
		s.resume(&shown)
		return 0
	}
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
	s.ticket.Admitted = contents.Admitted
	s.ticket.Home = contents.Home
}

// sendEdition sends the newest edition ahead of all else, unless it has been sent.
func (s *stream) sendEdition() {
	newest := s.gateway.newestEdition()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ready && s.edition < newest.number {
		s.edition = newest.number
		s.ahead = newest.frames
		s.flush()
	}
}

// send queues frames, and never waits.
func (s *stream) send(frames []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ready {
		s.unsent = append(s.unsent, frames...)
		s.flush()
	}
}

func (s *stream) flush() {
	switch {
	case len(s.unsent) > maxUnsent: // the client does not read
		s.closeLocked()
	case s.writing == nil:
		s.writing = make(chan struct{})
		go s.write()
	}
}

func (s *stream) write() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.ahead)+len(s.unsent) > 0 {
		s.mu.Unlock()
		// Clients that have left keep their turns, so the line has a limit.
		if g := s.gateway; g.writes.Tokens() > -float64(g.MaxConns) {
			time.Sleep(g.writes.Reserve().Delay())
		}
		s.mu.Lock()
		out := s.ahead
		s.ahead = nil
		if out == nil {
			out = s.unsent
			s.unsent = nil
		}
		s.mu.Unlock()
		s.secure.SetWriteDeadline(time.Now().Add(writeTimeout))
		_, err := s.secure.Write(out)
		s.mu.Lock()
		if err != nil {
			s.closeLocked()
		}
	}
	close(s.writing)
	s.writing = nil
}

// drain takes no more frames, and waits until those that are queued are written.
func (s *stream) drain() {
	s.mu.Lock()
	s.ready = false
	writing := s.writing
	s.mu.Unlock()
	if writing != nil {
		<-writing
	}
}

func (s *stream) isWriting() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.writing != nil
}

func (s *stream) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeLocked()
}

// closeLocked closes the socket under TLS, which never waits for the client.
func (s *stream) closeLocked() {
	s.ready = false
	s.unsent = nil
	s.ahead = nil
	s.socket.Close()
}
