package table

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"time"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

const (
	headerSize = 5 // of a TLS record
	// maxHello is over twice the length of a hello with a hybrid key share.
	maxHello = 4 << 10
)

// Accept serves the clients that come to a listener, until ctx ends or the result is closed. A client is
// whoever names the table's protocol in its first TLS record, or comes to Config.Web. The result has all other
// connections, for rpc.Serve.
func (s *Server) Accept(ctx context.Context, l net.Listener) net.Listener {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { l.Close() })
	others := &handover{Listener: l, conns: make(chan net.Conn), closed: ctx.Done(), cancel: cancel}
	go func() {
		for ctx.Err() == nil {
			raw, err := l.Accept()
			if err != nil {
				sleep.For(ctx, 100*time.Millisecond)
				continue
			}
			c := &conn{Conn: raw, ahead: bufio.NewReaderSize(raw, headerSize+maxHello)}
			c.ctx, c.cancel = context.WithCancel(ctx)
			c.slot = s.slots.Add(c)
			go s.route(c, others.conns)
		}
	}()
	return others
}

func (s *Server) route(c *conn, others chan<- net.Conn) {
	hangUp := func() { c.slot.Close() }
	context.AfterFunc(c.ctx, hangUp)
	c.timer = time.AfterFunc(table.TimetableOf(s.Net).ReadTimeout(), hangUp)
	defer c.timer.Stop()

	if s.Web.Took(c) {
		s.serveWebSocket(c)
		hangUp()
		return
	}
	switch hello, err := c.peek(); {
	case err != nil:
		hangUp()
	case bytes.Contains(hello, []byte(table.ALPNPrefix)):
		s.serveClient(c, c)
		hangUp()
	case c.slot.Release():
		select {
		case others <- c:
		case <-c.ctx.Done():
		}
	}
}

// serveWebSocket takes every peer for a client, so no call between nodes can come through a web host.
func (s *Server) serveWebSocket(c *conn) {
	stream, client, err := s.Web.Open(c.slot, table.TimetableOf(s.Net).ReadTimeout())
	if err == nil {
		c.slot.MoveToAddress(client)
		s.serveClient(c, stream)
	}
}

// A conn is an accepted connection, below TLS.
type conn struct {
	net.Conn
	ctx    context.Context // ends when it is closed, as when it loses its slot
	cancel context.CancelFunc
	slot   *connlimit.Pending
	timer  *time.Timer   // closes it
	ahead  *bufio.Reader // TLS would make two system calls for each record of a handshake
}

// peek returns the first TLS record, and leaves it to be read. It fails if that is longer than maxHello.
func (c *conn) peek() ([]byte, error) {
	header, err := c.ahead.Peek(headerSize)
	if err != nil {
		return nil, err
	}
	length := int(binary.BigEndian.Uint16(header[3:]))
	if length > maxHello {
		return nil, errors.New("not a TLS hello")
	}
	return c.ahead.Peek(headerSize + length)
}

func (c *conn) Read(b []byte) (int, error) { return c.ahead.Read(b) }

func (c *conn) Close() error {
	c.cancel()
	return c.Conn.Close()
}

// A handover is a listener for the connections that are not clients'.
type handover struct {
	net.Listener
	conns  chan net.Conn
	closed <-chan struct{}
	cancel context.CancelFunc
}

func (h *handover) Accept() (net.Conn, error) {
	select {
	case c := <-h.conns:
		return c, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *handover) Close() error {
	h.cancel()
	return h.Listener.Close()
}
