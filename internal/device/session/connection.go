package session

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// maxMessages is the most that a gateway may send on a connection in one period. An honest
// one sends two for each request at most.
const maxMessages = 512

// TLS makes a Config.Dial from a raw dial function, such as net.Dialer's
// DialContext. The connection is to the gateway named, and to nobody else.
func TLS(n *netconf.Network, dial func(ctx context.Context, network, address string) (net.Conn, error)) fetch.Dial {
	return fetch.TLS(n, fetch.Plain(n, dial), wire.ALPN)
}

var errFlood = errors.New("the gateway sends more than it was asked for")

// A connection is one dial, and the TLS connection that comes of it. Once it is no longer
// in Session.conns, nothing that happens to it is reported to the state machine.
type connection struct {
	gateway int
	link    uint8
	close   context.CancelFunc
	conn    net.Conn // set before the state machine is told that it is connected
}

// dial starts a connection. The caller must hold s.mu.
func (s *Session) dial(ctx context.Context, a core.Action) {
	ctx, cancel := context.WithCancel(ctx)
	c := &connection{gateway: a.Gateway, link: a.Link, close: cancel}
	s.conns[c.link] = c
	inQueue := s.machine.QueueTimeout()

	s.tasks.Go(func() {
		conn, err := fetch.Patiently(ctx, s.cfg.Dial, c.gateway, time.Until(a.Until), inQueue, func() {
			s.updateIfCurrent(c, func(now time.Time) { s.machine.Queued(now, c.link) })
		})
		s.noteDates(err)
		if err != nil {
			s.disconnected(c, err)
			return
		}

		context.AfterFunc(ctx, func() { fetch.CloseSocket(conn) })
		s.updateIfCurrent(c, func(now time.Time) {
			c.conn = conn
			s.leaveIfRevoked(now, c)
			s.machine.Connected(now, c.link)
		})
		if c.conn != nil { // otherwise the state machine gave up the dial just as it succeeded
			s.disconnected(c, s.read(c))
		}
	})
}

// noteDates remembers a dial that failed only for a certificate's dates, until one succeeds.
func (s *Session) noteDates(err error) {
	if _, outdated := errors.AsType[*connlimit.DatesError](err); outdated || err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.outdated = err
	}
}

func (s *Session) updateIfCurrent(c *connection, event func(now time.Time)) {
	s.update(func(now time.Time) {
		if s.conns[c.link] == c {
			event(now)
		}
	})
}

// disconnected leaves the socket open. The state machine closes it at a time that does not show
// how busy the application was when the failure came.
func (s *Session) disconnected(c *connection, why error) {
	s.updateIfCurrent(c, func(now time.Time) {
		s.machine.Disconnected(now, c.link)
		s.lastErr = why
	})
}

// hangUp closes a link's connection or cancels its dial, if any. The caller must hold s.mu.
func (s *Session) hangUp(link uint8) {
	if c := s.conns[link]; c != nil {
		c.close()
		s.conns[link] = nil
	}
}

// write blocks only if the gateway has left a whole socket buffer unread.
func (s *Session) write(c *connection, request []byte) {
	c.conn.SetWriteDeadline(time.Now().Add(max(s.cfg.Net.Period/10, time.Second)))
	if _, err := c.conn.Write(request); err != nil {
		s.disconnected(c, err)
	}
}

// read receives messages until the connection fails. It sets no deadline, because the state
// machine notices when its requests go unanswered.
func (s *Session) read(c *connection) error {
	var windowStart time.Time
	var e core.Event
	for messages := 0; messages <= maxMessages; messages++ {
		message, err := wire.ToClient().Read(c.conn)
		if err != nil {
			return err
		}
		if time.Since(windowStart) >= s.cfg.Net.Period {
			windowStart = time.Now()
			messages = 0
		}
		s.receive(c, message, &e)
	}
	return errFlood
}
