package session

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// maxFrames is the most that a gateway may send on a connection in one period. An honest
// one sends the longest edition and a few answers to each request in less.
const maxFrames = 512

// TLS makes a Config.Dial from a raw dial function, such as net.Dialer's
// DialContext. The connection is to the gateway named, and to nobody else.
func TLS(n *netconf.Network, dial func(ctx context.Context, network, address string) (net.Conn, error)) func(context.Context, int) (net.Conn, error) {
	return func(ctx context.Context, gateway int) (net.Conn, error) {
		address, listed := addressOf(n, gateway)
		if !listed {
			return nil, fmt.Errorf("gateway %d has left the network", gateway)
		}
		raw, err := dial(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}

		id := netconf.ID{Position: 1, Role: netconf.Gateway, Index: gateway}
		config := n.DialTLS(id)
		config.NextProtos = []string{wire.ALPN}
		conn, err := connlimit.DatedClient(ctx, raw, config)
		if dates, ok := errors.AsType[*connlimit.DatesError](err); ok {
			// The thief of a revoked key has no say about the clock.
			if invalid := n.CheckStillValid(id, dates.Chain); errors.Is(invalid, netconf.ErrRevoked) {
				err = invalid
			}
		}
		if otherVersion(conn, err) {
			err = fmt.Errorf("it does not speak %s; upgrade this program, or wait until the gateway is upgraded", wire.ALPN)
		}
		if err != nil {
			raw.Close()
			return nil, fmt.Errorf("handshake with gateway %d: %w", gateway, err)
		}
		return conn, nil
	}
}

// otherVersion reports whether a handshake found a gateway with another version of the protocol.
func otherVersion(conn *connlimit.Conn, err error) bool {
	if err != nil {
		return strings.Contains(err.Error(), "no application protocol") // crypto/tls exports no type for this alert
	}
	return conn.ConnectionState().NegotiatedProtocol != wire.ALPN
}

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

	s.tasks.Go(func() {
		dialing, cancel := context.WithDeadline(ctx, a.Until)
		conn, err := s.cfg.Dial(dialing, c.gateway)
		cancel()
		s.noteDates(err)
		if err != nil {
			s.disconnected(c, err)
			return
		}

		c.conn = conn
		context.AfterFunc(ctx, func() { closeSocketOf(conn) })
		s.updateIfCurrent(c, s.machine.Connected)
		s.disconnected(c, s.read(c))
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

// closeSocketOf closes the socket under TLS. Closing TLS would first write an alert, and
// could block on a gateway that reads nothing.
func closeSocketOf(conn net.Conn) {
	if secure, ok := conn.(*connlimit.Conn); ok {
		conn = secure.NetConn()
	}
	conn.Close()
}

// write blocks only if the gateway has left a whole socket buffer unread.
func (s *Session) write(c *connection, request []byte) {
	c.conn.SetWriteDeadline(time.Now().Add(max(s.cfg.Net.Period/10, time.Second)))
	if _, err := c.conn.Write(request); err != nil {
		s.disconnected(c, err)
	}
}

// read receives frames until the connection fails. It sets no deadline, because the state
// machine notices when its requests go unanswered.
func (s *Session) read(c *connection) error {
	var windowStart time.Time
	var editions editionReceiver
	for frames := 0; frames <= maxFrames; frames++ {
		f, err := wire.Read(c.conn)
		if err != nil {
			return err
		}
		if time.Since(windowStart) >= s.cfg.Net.Period {
			windowStart = time.Now()
			frames = 0
		}

		from := core.Source{Gateway: c.gateway, Stream: true, Link: c.link}
		received := []wire.Frame{f}
		switch f := f.(type) {
		case wire.Edition:
			editions.take(s.cfg.Net, f)
		case wire.Sealed:
			from, received = s.open(f)
		}
		if err := s.receive(c, from, received...); err != nil {
			return err
		}
	}
	return core.ErrProtocol
}
