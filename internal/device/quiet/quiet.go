// Package quiet keeps a client's traffic apart in time from its work on secrets.
//
// Whoever controls a client's link can provoke an answer at any moment, with a bad TLS record
// or the next step of a handshake. If the processor is handling a message just then, the
// answer's delay measures that work. So every dial, write, datagram and close passes a Gate,
// below TLS. The gate shuts before the work starts, and opens at a time that was fixed
// beforehand. Work that outlasts that time is not hidden.
//
// What arrives waits at the gate too. A busy processor notices it late, and a session sets its
// timers from that moment, so a later retry would show the delay.
package quiet

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/host/sleep"
)

// A Gate returns how long traffic must still wait, which is zero or less if the gate is open.
type Gate func() time.Duration

// A DialFunc is like net.Dialer's DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// A ListenFunc opens a socket for datagrams.
type ListenFunc = func() (session.Socket, error)

// Transport returns functions whose traffic waits at the gate, until ctx ends. What arrives is let
// in readLead before the gate opens. If listen is nil, so is the second result.
func (g Gate) Transport(ctx context.Context, readLead time.Duration, dial DialFunc, listen ListenFunc) (DialFunc, ListenFunc) {
	inbound := Gate(func() time.Duration { return max(g(), 0) - readLead })
	gatedDial := func(dialing context.Context, network, address string) (net.Conn, error) {
		g.wait(dialing)
		raw, err := g.addTo(dial)(dialing, network, address)
		inbound.wait(dialing)
		if err != nil {
			return nil, err
		}
		return &conn{Conn: raw, inbound: inbound, queue: queue{ctx: ctx, gate: g}}, nil
	}
	if listen == nil {
		return gatedDial, nil
	}

	return gatedDial, func() (session.Socket, error) {
		raw, err := listen()
		if err != nil {
			return nil, err
		}
		s := &socket{Socket: raw, inbound: inbound, queue: queue{ctx: ctx, gate: g}}
		s.LookUpWith(dialDirect)
		return s, nil
	}
}

func (g Gate) wait(ctx context.Context) {
	for left := g(); left > 0 && sleep.For(ctx, left); left = g() {
	}
}

// maxQueued bounds the writes that wait at the gate. An honest exchange needs a handful.
const maxQueued = 64

// A queue holds the writes that found the gate shut, in order. They do not block their
// callers, which may hold locks.
type queue struct {
	ctx  context.Context
	gate Gate

	mu       sync.Mutex
	writes   []func()
	flushing bool
	closed   bool
}

// mustWait reports whether a write has to go through add.
func (q *queue) mustWait() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.closed || q.flushing || q.gate() > 0
}

// add queues a write, unless the queue is full or closed.
func (q *queue) add(write func()) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed || len(q.writes) == maxQueued {
		return false
	}

	q.writes = append(q.writes, write)
	if !q.flushing {
		q.flushing = true
		go q.flush()
	}
	return true
}

func (q *queue) flush() {
	for {
		q.gate.wait(q.ctx)
		q.mu.Lock()
		if len(q.writes) == 0 || q.ctx.Err() != nil {
			q.flushing = false
			q.mu.Unlock()
			return
		}
		write := q.writes[0]
		q.writes = q.writes[1:]
		q.mu.Unlock()

		write()
	}
}

// close discards the writes that are waiting.
func (q *queue) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
	q.writes = nil
}

type conn struct {
	net.Conn
	inbound Gate
	queue   queue
}

func (c *conn) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	c.inbound.wait(c.queue.ctx)
	return n, err
}

func (c *conn) Write(data []byte) (int, error) {
	if !c.queue.mustWait() {
		return c.Conn.Write(data)
	}

	data = slices.Clone(data)
	queued := c.queue.add(func() {
		if _, err := c.Conn.Write(data); err != nil {
			c.Close() // the reader reports the failure
		}
	})
	if !queued {
		c.Close()
		return 0, net.ErrClosed
	}
	return len(data), nil
}

// Blocking makes the writes to a connection from Transport wait at the gate, where a long transfer
// would overflow the queue. Call it before the first write. It returns any other connection as it is.
func Blocking(c net.Conn) net.Conn {
	if gated, ok := c.(*conn); ok {
		return blockingConn{gated}
	}
	return c
}

// Below is for a dial function that puts a protocol of its own, which answers the peer by itself, between a gate and
// a socket. It makes what is written to the socket wait at the gates that the dial has passed.
func Below(dialing context.Context, socket net.Conn) net.Conn {
	g, gated := dialing.Value(gateKey{}).(Gate)
	if !gated {
		return socket
	}
	open := func() time.Duration { return 0 } // what arrives waits above
	return blockingConn{&conn{Conn: socket, inbound: open, queue: queue{ctx: context.Background(), gate: g}}}
}

type blockingConn struct{ *conn }

func (c blockingConn) Write(data []byte) (int, error) {
	c.queue.gate.wait(c.queue.ctx)
	return c.Conn.Write(data)
}

func (c *conn) Close() error {
	q := &c.queue
	q.close()
	if q.gate() <= 0 || q.ctx.Err() != nil {
		return c.Conn.Close()
	}

	go func() {
		q.gate.wait(q.ctx)
		c.Conn.Close()
	}()
	return nil
}

type socket struct {
	session.Socket
	inbound Gate
	queue   queue
}

func (s *socket) Send(address string, datagram []byte) {
	if s.queue.mustWait() {
		s.queue.add(func() { s.Socket.Send(address, datagram) })
		return
	}
	s.Socket.Send(address, datagram)
}

func (s *socket) Receive(buffer []byte) (int, error) {
	n, err := s.Socket.Receive(buffer)
	s.inbound.wait(s.queue.ctx)
	return n, err
}

// Close does not wait, because closing a UDP socket sends nothing.
func (s *socket) Close() error {
	s.queue.close()
	return s.Socket.Close()
}

// Defaults fills in the transport that client.Config describes: with neither function, plain
// TCP and UDP.
func Defaults(dial DialFunc, listen ListenFunc, tlsOnly bool) (DialFunc, ListenFunc) {
	if tlsOnly {
		listen = nil
	} else if dial == nil && listen == nil {
		listen = session.ListenUDP
	}
	if dial == nil {
		dial = dialDirect
	}
	return dial, listen
}
