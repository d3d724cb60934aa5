package streams

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/tcp"
)

const (
	// A client has a period and this long for its first byte, and as much again for its handshake,
	// which may wait in the queue.
	handshakeTimeout = 10 * time.Second
	// maxOpening is the most connections that have not got that far. Each can take five times
	// the memory of one that has, so they must not have all of a large gateway's slots.
	maxOpening = 16384
	// behindAfter is how long messages may wait to be read before handshakes give way to them.
	behindAfter = 100 * time.Millisecond
)

// Serve accepts connections until ctx ends or the listener fails, and then closes it and them.
func (s *Server[S]) Serve(ctx context.Context, l net.Listener) error {
	var tasks sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer s.closeAll()
	defer tasks.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { l.Close() })

	tasks.Go(func() {
		for sleep.For(ctx, s.cfg.Period) {
			s.endPeriod()
		}
	})

	// Handshakes are paced, and not accepting. The kernel's queue is fair to nobody, and desks would wait in it too.
	for ctx.Err() == nil {
		raw, err := l.Accept()
		switch {
		case ctx.Err() != nil && err != nil:
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept clients: %w", err)
		case err != nil: // out of files, most likely
			s.cfg.Log.Warn("could not accept a client", "err", err)
			sleep.For(ctx, 100*time.Millisecond)
		default:
			s.start(ctx, &tasks, raw)
		}
	}
	return nil
}

func (s *Server[S]) behind() bool {
	return (s.cfg.Behind != nil && s.cfg.Behind()) || s.Lag() >= behindAfter
}

// start gives a new connection a slot, and a goroutine until it is known what it is for.
func (s *Server[S]) start(ctx context.Context, tasks *sync.WaitGroup, raw net.Conn) {
	tcp.TuneForMessages(raw)
	address, _ := netip.ParseAddrPort(raw.RemoteAddr().String())
	prefix := ticket.PrefixOf(address.Addr())

	ctx, cancel := context.WithCancel(ctx)
	l := &link{Conn: raw, onClose: cancel}
	slot := s.slots.AddToGroup(l, uint64(prefix))
	opening := s.opening.AddToGroup(slot, uint64(prefix))
	tasks.Go(func() {
		defer cancel()
		defer opening.Release()
		defer context.AfterFunc(ctx, func() { opening.Close() })()

		var carrier net.Conn = l
		if s.cfg.Web.Took(raw) {
			unwrapped, client, err := s.cfg.Web.Open(opening, s.cfg.Period+handshakeTimeout)
			if err != nil {
				slot.Close()
				return
			}
			carrier = unwrapped
			address = netip.AddrPortFrom(client, 0)
			prefix = ticket.PrefixOf(client)
			slot.MoveToGroup(uint64(prefix))
			opening.MoveToGroup(uint64(prefix))
		}

		stream, forFiles, err := s.open(carrier, opening)
		switch {
		case err != nil, forFiles && s.cfg.Files == nil:
			slot.Close()
		case forFiles:
			tcp.TuneForFiles(raw)
			s.cfg.Files(ctx, fileConn{stream, raw, address})
			slot.Release()
		default:
			slot.Progressed()
			s.add(&conn[S]{prefix: prefix, slot: slot, stream: stream}, l)
		}
	})
}

// open reads a connection's first byte, and makes the handshake if there is to be one.
func (s *Server[S]) open(carrier net.Conn, opening *connlimit.Pending) (stream net.Conn, forFiles bool, err error) {
	p := &peeked{Conn: carrier}
	p.SetReadDeadline(time.Now().Add(s.cfg.Period + handshakeTimeout))
	if _, err := io.ReadFull(carrier, p.first[:]); err != nil {
		return nil, false, err
	}
	p.SetReadDeadline(time.Time{})

	forFiles = tcp.KindOf(p.first[0]) == tcp.Readers
	if forFiles || s.secure == nil {
		return p, forFiles, nil
	}
	secure, err := s.secure.HandshakeOver(p, opening, s.cfg.Period+handshakeTimeout)
	if err != nil {
		return nil, false, err
	}
	return secure, secure.ConnectionState().NegotiatedProtocol == wire.FilesALPN, nil
}

// add gives a connection its number, and leaves it to the caller of Read.
func (s *Server[S]) add(c *conn[S], l *link) {
	c.heardIn.Store(s.period.Load())

	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return
	}
	s.ready.hold(c) // until it is whole
	c.socket = s.poller.Adopt(l.Conn, func() { s.ready.push(c, c.heavy.Load()) })
	l.socket = c.socket
	l.Conn = nil
	l.onClose = func() { s.remove(c.id) }

	s.mu.Lock()
	s.lastID++
	c.id = s.lastID
	s.conns[c.id] = c
	s.mu.Unlock()

	s.ready.release(c) // its first message may have come with the handshake
}

func (s *Server[S]) remove(id ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, id)
}

// A link is what lies below TLS. At first that is the accepted connection, on which calls wait. Once it
// carries messages it is a socket, on which none does, and only Read, Write and Close may be called.
type link struct {
	net.Conn
	socket     tcp.Socket
	firstWrite sync.Once

	mu      sync.Mutex // keeps Close apart from the change to a socket
	closed  bool
	onClose func()
}

func (l *link) current() io.ReadWriteCloser {
	if l.socket != nil {
		return l.socket
	}
	return l.Conn
}

func (l *link) Read(b []byte) (int, error) { return l.current().Read(b) }

// Write begins with the handshake's response. The client's next three messages follow that at once, and one packet can acknowledge them.
func (l *link) Write(b []byte) (int, error) {
	l.firstWrite.Do(func() { tcp.DelayAcks(l.Conn) })
	return l.current().Write(b)
}

func (l *link) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	l.onClose()
	return l.current().Close()
}

// A peeked is a connection whose first byte is to be read again.
type peeked struct {
	net.Conn
	first    [1]byte
	returned bool
}

func (p *peeked) Read(b []byte) (int, error) {
	if p.returned || len(b) == 0 {
		return p.Conn.Read(b)
	}
	p.returned = true
	return copy(b, p.first[:]), nil
}

// A fileConn is a connection for files, with TLS or without. Closing it never waits for the peer.
type fileConn struct {
	net.Conn
	raw    net.Conn
	client netip.AddrPort
}

// RemoteAddr is the client's, even behind a proxy, because package files shares its slots and its rate by that.
func (c fileConn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.client) }

func (c fileConn) Close() error { return c.raw.Close() }

func (c fileConn) CloseWrite() error {
	if tcp, ok := c.raw.(interface{ CloseWrite() error }); ok {
		return tcp.CloseWrite()
	}
	return errors.ErrUnsupported
}
