package gateway

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/tcp"
)

const (
	maxFrames   = 64 // from one connection in one round's window
	idlePeriods = 4
	// maxUnwritten is the most responses that wait for a client to read. The frames of a
	// round's window can cause no more.
	maxUnwritten = 3 * maxFrames

	// A handshake may wait in the queue for a period, and then has this long.
	handshakeTimeout = 10 * time.Second
	// keyTimeout is how long a gateway that has just started keeps a client waiting for a ticket.
	keyTimeout = 2 * time.Second
	// hangUpGrace is how long a client has to read the reason for a hang-up.
	hangUpGrace = time.Second
)

// A stream is one client's TLS connection. One goroutine reads it. Another exists only
// while the socket has no room for a write, so that a client that does not read delays nobody.
type stream struct {
	gateway *Gateway
	number  uint64
	// slot is the socket. When all slots are taken, connlimit.Queue decides which is closed.
	slot *connlimit.Pending
	conn net.Conn // above TLS

	// lastRound is the round of the last upload, or the one that was open when the client
	// connected. Only the reading goroutine uses it.
	lastRound uint64
	readAt    time.Time // when the frame that is being handled was read
	surplus   surplus

	mu        sync.Mutex
	edition   int // the last that was sent
	unwritten [][]byte
	writing   sync.WaitGroup
}

func (g *Gateway) accept(l net.Listener) error {
	for count := 1; g.ctx.Err() == nil; count++ {
		if count%acceptsPerBatch == 0 {
			g.giveWay()
		}
		raw, err := l.Accept()
		switch {
		case g.ctx.Err() != nil && err != nil:
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept clients: %w", err)
		case err != nil: // out of files, most likely
			g.Log.Warn("could not accept a client", "err", err)
			sleep.For(g.ctx, 100*time.Millisecond)
		default:
			g.startStream(raw)
		}
	}
	return nil
}

func (g *Gateway) startStream(raw net.Conn) {
	s := &stream{gateway: g, lastRound: g.Net.RoundAt(g.Relay.Now()), surplus: surplus{overload: g.overload}}
	if conn, ok := raw.(*net.TCPConn); ok {
		wrapped := g.poller.Wrap(conn)
		// A busy gateway leaves connections in the kernel's queue for longer than their clients
		// wait. If it made their handshakes all the same, it would never reach one that is wanted.
		if wrapped.HungUp() {
			wrapped.Close()
			return
		}
		raw = segmentCounter{wrapped, &s.surplus}
	}
	address, _ := netip.ParseAddrPort(raw.RemoteAddr().String())
	prefix := ticket.PrefixOf(address.Addr())
	s.slot = g.slots.AddToGroup(raw, uint64(prefix))

	g.streamsMu.Lock()
	g.lastStream++
	s.number = g.lastStream
	g.streams[s.number] = s
	g.streamsMu.Unlock()

	g.tasks.Go(func() {
		if s.handshake() != nil || !s.greet(prefix) {
			s.close()
			return
		}
		g.tasks.Go(s.read) // the handshake has left this goroutine with a large stack
	})
	g.paceHandshakes()
}

// stream returns nil if no open connection has the number.
func (g *Gateway) stream(number uint64) *stream {
	if number == 0 {
		return nil
	}
	g.streamsMu.RLock()
	defer g.streamsMu.RUnlock()
	return g.streams[number]
}

func (g *Gateway) countStreams() int {
	g.streamsMu.RLock()
	defer g.streamsMu.RUnlock()
	return len(g.streams)
}

// closeStreams makes each stream's goroutines end.
func (g *Gateway) closeStreams() {
	g.streamsMu.RLock()
	defer g.streamsMu.RUnlock()
	for _, s := range g.streams {
		s.slot.Close()
	}
}

func (s *stream) close() {
	s.slot.Close()
	g := s.gateway
	g.streamsMu.Lock()
	defer g.streamsMu.Unlock()
	delete(g.streams, s.number)
}

func (s *stream) handshake() error {
	g := s.gateway
	if g.secure == nil {
		s.conn = s.slot
		return nil
	}
	conn, err := g.secure.HandshakeInSlot(s.slot, g.Net.Period+handshakeTimeout)
	s.conn = conn
	return err
}

// greet sends what any client needs first. It reports false if it has no ticket to give.
func (s *stream) greet(prefix ticket.Prefix) bool {
	g := s.gateway
	for start := time.Now(); g.keys.sealing.Load() == nil; {
		if time.Since(start) > keyTimeout || !sleep.For(g.ctx, keyTimeout/100) {
			return false
		}
	}

	open := g.Net.RoundAt(g.Relay.Now())
	contents := ticket.Contents{Prefix: prefix, Handshake: open, Issued: open}
	rand.Read(contents.Serial[:])
	frames := g.appendTicket(nil, contents)

	// Closed rounds are left out. Their keys linger in a stall, and would tell the
	// client that its clock is ahead.
	for round := open; round <= open+2; round++ {
		if g.letsIn(contents.Serial, round) {
			frames = append(frames, g.announcement(round)...)
		}
	}
	s.sendEdition()
	s.send(frames)
	return true
}

// read handles the client's frames until the connection ends.
func (s *stream) read() {
	g := s.gateway
	defer s.close()

	var window uint64 // the round in whose window frames are being counted
	frames := 0
	for first := true; ; first = false {
		s.conn.SetReadDeadline(time.Now().Add(idlePeriods * g.Net.Period))
		f, err := wire.Read(s)
		if err != nil && !errors.Is(err, wire.ErrMalformed) {
			return
		}
		if fetch, ok := f.(wire.Fetch); ok && first {
			s.serveReader(fetch)
			return
		}
		if conn, ok := s.slot.Conn.(tcp.Conn); ok && first {
			s.writing.Wait() // for the greeting
			conn.Batch()
		}

		if open := g.Net.RoundAt(g.Relay.Now()); open != window {
			window = open
			frames = 0
		}
		frames++
		s.surplus.frame(frames)
		if reason := s.handleInTurn(f, frames, window); reason != 0 {
			s.hangUp(wire.Refused{Reason: reason, Open: window})
			return
		}
	}
}

// handleInTurn is handle, and lets other connections go first. Otherwise thousands of connections that
// each send many frames at once would all be served to the end before an honest client's one frame.
func (s *stream) handleInTurn(f wire.Frame, n int, open uint64) (reason wire.Reason) {
	g := s.gateway
	s.readAt = time.Now()
	if g.overload.starved() || (n > usualFrames && g.overload.isBusy()) {
		g.turnstile.pass(func() { reason = s.handle(f, n, open) }, g.giveWay)
		return reason
	}

	reason = s.handle(f, n, open)
	if n > 1 {
		runtime.Gosched()
	}
	return reason
}

// hangUp gives the client a moment to read why, since closing discards what is unread.
func (s *stream) hangUp(why wire.Refused) {
	s.send(wire.Append(nil, why))
	s.awaitHangUp()
}

// awaitHangUp waits for the client to close the connection, for hangUpGrace at most.
func (s *stream) awaitHangUp() {
	s.conn.SetReadDeadline(time.Now().Add(hangUpGrace))
	io.CopyN(io.Discard, s, maxFrames*ticket.MaxSize)
}

// handle takes the n'th frame in a round's window. It returns the reason to hang up, if any.
func (s *stream) handle(f wire.Frame, n int, open uint64) wire.Reason {
	g := s.gateway
	g.overload.streamReads.Add(streamReads)
	if n > maxFrames {
		return wire.Flooding
	}
	sealed, _ := f.(wire.Sealed)
	req, err := g.openRequest(sealed, peer{stream: s.number})
	if err != nil {
		return wire.Malformed
	}

	req.size = ticket.MaxSize
	if req.Kind != wire.PollRequest {
		s.slot.Protect() // the client now waits for an outcome
	}
	if req.Kind == wire.UploadRequest {
		req.established = req.Round > s.lastRound
		s.lastRound = max(s.lastRound, min(req.Round, open))
		if req.Round < g.Net.RoundAt(g.Relay.Now()) { // only then does its age matter
			req.age = s.age()
		}
	}

	out := g.newOutbox()
	defer out.release()
	g.handle(out, &req)
	return 0
}

// age returns how long ago the upload that is being handled reached this machine. It may have
// waited in the kernel, and then at the turnstile.
func (s *stream) age() time.Duration {
	age := time.Since(s.readAt)
	if conn, ok := s.slot.Conn.(tcp.Conn); ok {
		age = max(age, conn.Age()) // a system call
	}
	return age
}

// sendEdition sends the newest edition, unless it has been sent.
func (s *stream) sendEdition() {
	newest := s.gateway.newestEdition()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.edition < newest.number {
		s.edition = newest.number
		s.queue(newest.frames)
	}
}

// send never waits, and does not keep frames. They must be short, like one response.
func (s *stream) send(frames []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	conn, ok := s.slot.Conn.(tcp.Conn)
	if !ok || len(s.unwritten) > 0 || !conn.HasRoom() {
		s.queue(bytes.Clone(frames))
		return
	}

	// The kernel may still refuse, if it is short of memory. Other clients' outcomes must not wait for that.
	s.conn.SetWriteDeadline(time.Now())
	if _, err := s.conn.Write(frames); err != nil {
		s.slot.Close()
	}
}

// queue closes the connection of a client that does not read. The caller holds s.mu.
func (s *stream) queue(frames []byte) {
	if len(s.unwritten) == maxUnwritten {
		s.slot.Close()
		return
	}
	s.unwritten = append(s.unwritten, frames)
	if len(s.unwritten) == 1 {
		s.writing.Go(func() { s.writeAll(frames) })
	}
}

// writeAll empties the queue, whose first element is given.
func (s *stream) writeAll(frames []byte) {
	for more := true; more; {
		if s.write(frames) != nil {
			s.slot.Close()
		}

		s.mu.Lock()
		s.unwritten[0] = nil
		s.unwritten = s.unwritten[1:]
		more = len(s.unwritten) > 0
		if more {
			frames = s.unwritten[0]
		}
		s.mu.Unlock()
	}
}

// write gives a slow link writeTimeout for each chunk.
func (s *stream) write(b []byte) error {
	for len(b) > 0 {
		s.conn.SetWriteDeadline(time.Now().Add(writeTimeout))
		n, err := s.conn.Write(b[:min(len(b), chunkSize)])
		if err != nil {
			return err
		}
		b = b[n:]
	}
	return nil
}
