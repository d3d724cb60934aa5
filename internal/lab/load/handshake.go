package load

import (
	"bufio"
	"context"
	"net"
	"time"

	"github.com/harborline/deaddrop/internal/app/session"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A ticketConn is a datagram client's TLS connection. It usually lasts only until the client
// has a ticket, and longer if datagrams fail. Its loop's lock guards it.
type ticketConn struct {
	gateway int
	timeout time.Duration // of the handshake, from when it leaves the queue
	client  *datagramClient
	cancel  context.CancelFunc // nil while it is in the queue
	conn    net.Conn           // nil until the handshake has finished
}

// dial queues a handshake. In an outage every client asks for one, and a process has
// neither the files nor the processors for them all at once.
func (l *loop) dial(c *datagramClient, gateway int, timeout time.Duration) {
	c.conn = &ticketConn{gateway: gateway, timeout: timeout, client: c}
	l.dials = append(l.dials, c.conn)
}

// startDials starts as many queued handshakes as the limits allow.
func (l *loop) startDials(ctx context.Context) {
	for len(l.dials) > 0 && l.handshakes < l.maxHandshakes && l.connections < l.maxConnections {
		t := l.dials[0]
		l.dials = l.dials[1:]
		if t.client.conn != t {
			continue // the client no longer wants it
		}

		l.handshakes++
		l.connections++
		dialer := &net.Dialer{KeepAlive: -1}
		if source := l.source(t.client); source.IsValid() {
			dialer.LocalAddr = &net.TCPAddr{IP: source.AsSlice()}
			dialer.Control = deferPortChoice
		}
		var open context.Context
		open, t.cancel = context.WithCancel(ctx)
		l.pool.tasks.Go(func() { l.serve(open, t, dialer) })
	}
}

// hangUp closes a client's connection, or cancels its dial.
func (l *loop) hangUp(c *datagramClient) {
	if c.conn != nil && c.conn.cancel != nil {
		c.conn.cancel()
	}
	c.conn = nil
}

func (t *ticketConn) write(frame []byte) {
	t.conn.SetWriteDeadline(time.Now().Add(time.Second))
	if _, err := t.conn.Write(frame); err != nil {
		t.cancel() // serve then reports that the connection has ended
	}
}

// report passes an event to the connection's client, unless that has hung up.
func (l *loop) report(t *ticketConn, event func(c *datagramClient, now time.Time)) {
	l.do(func() {
		if c := t.client; c.conn == t {
			l.unpark(c)
			event(c, time.Now())
			l.step(c)
		}
	})
}

// serve makes a connection and reads from it, until it fails or ctx ends.
func (l *loop) serve(ctx context.Context, t *ticketConn, dialer *net.Dialer) {
	defer t.cancel()
	defer l.do(func() { l.connections-- })
	defer l.report(t, func(c *datagramClient, now time.Time) {
		c.conn = nil
		c.machine.Disconnected(now)
	})

	dialing, cancel := context.WithTimeout(ctx, t.timeout)
	conn, err := session.TLS(l.g.net, l.g.wrapDial(dialer.DialContext))(dialing, t.gateway)
	cancel()
	l.do(func() { l.handshakes-- })
	if err != nil {
		return
	}

	// It ends with a reset, or millions of closed connections would hold their ports for a minute.
	raw := socketOf(conn)
	raw.tcp().SetLinger(0)
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()

	l.report(t, func(c *datagramClient, now time.Time) {
		t.conn = conn
		c.machine.Connected(now)
		for _, round := range l.replaced[c.index] {
			l.g.recorder.mark(round, int(c.number), check.Rejoined)
		}
		delete(l.replaced, c.index)
	})
	l.readFrames(t, conn)
}

func (l *loop) readFrames(t *ticketConn, conn net.Conn) {
	var edition []byte
	for in := bufio.NewReaderSize(conn, 2<<10); ; {
		f, err := wire.Read(in)
		if err != nil {
			return
		}
		if slice, ok := f.(wire.Edition); ok {
			edition = l.g.collectEdition(edition, &slice)
		}

		l.report(t, func(c *datagramClient, now time.Time) {
			from := c.machine.Stream()
			l.receiveFrame(c, &from, t.gateway, f, now)
		})
	}
}

// collectEdition adds a slice to those so far, and adopts a newer edition once it is whole.
func (g *generator) collectEdition(packed []byte, f *wire.Edition) []byte {
	if f.Number <= uint64(g.net.Newest().Edition) {
		return nil
	}
	packed = append(packed, f.Slice[:]...)
	if f.Left > 0 {
		return packed
	}

	if text, err := wire.Unpack(packed); err == nil {
		g.net.Adopt(text) // a bad one changes nothing
	}
	return nil
}
