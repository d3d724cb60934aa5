package eventloop

import (
	"bytes"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A Conn is one connection. Its methods never wait for the peer, and all but Detach may
// be called from any goroutine, including from the handler.
type Conn struct {
	loop     *Loop
	deadline atomic.Int64 // for a poller: by monotonicNow, or zero

	// mu guards the rest. While a poller has the socket, it is also held during every
	// call to the stream. It is never held during a call to the handler.
	mu      sync.Mutex
	socket  socket
	stream  net.Conn // nil until Start
	handler Handler
	queue   queue
	stall   *time.Timer   // not nil while output waits for the peer
	writer  chan struct{} // not nil while a goroutine writes; closed when it stops
	reason  error         // not nil once closed

	closing   bool // close when the queue is empty
	detached  bool
	receiving bool // the poller or the reading goroutine will call finish
}

// Socket returns the connection on which to run the handshake.
func (c *Conn) Socket() net.Conn { return &c.socket }

// Start begins to deliver events to the handler. The stream is what the handshake made
// of Socket, or Socket itself. The caller must not read, write or close either again.
// Their deadlines are cleared. If the connection or the loop is already closed, the
// handler is told so.
func (c *Conn) Start(stream net.Conn, handler Handler) {
	c.mu.Lock()
	defer c.mu.Unlock()

	if c.reason != nil || !c.loop.add(c) {
		c.closeLocked(net.ErrClosed)
		go handler.Closed(c.reason)
		return
	}
	c.stream = stream
	c.handler = handler

	// Goroutines also serve a TCP connection if the process is out of descriptors.
	if !c.startPolling() {
		c.socket.raw.SetDeadline(time.Time{})
		c.receiving = true
		go c.readBlocking()
	}
	c.flush()
}

// Send writes b, or queues a copy of what cannot be written yet. It closes the
// connection if more than MaxQueued bytes would wait. What is sent before Start is
// queued, and what is sent after Close, CloseAfterFlush or Detach is dropped.
func (c *Conn) Send(b []byte) { c.send(b, false) }

// SendShared is like Send, and keeps its order with Send, but queues b itself. The
// caller must never change b again. Its limit is MaxShared.
func (c *Conn) SendShared(b []byte) { c.send(b, true) }

func (c *Conn) send(b []byte, shared bool) {
	c.mu.Lock()
	defer c.mu.Unlock()

	if c.reason != nil || c.closing || c.detached || len(b) == 0 {
		return
	}

	if c.socket.poller != nil && !c.hasOutput() && len(b) <= chunkSize {
		c.writePolled(b)
	} else if !c.queue.push(b, shared) {
		c.closeLocked(ErrQueueFull)
	}
	c.flush()
}

// SetDeadline has the connection closed at t, or up to a second later, unless it is
// called again. The zero time means never. It is cheap enough to call for every message,
// and has no effect before Start or after Detach.
func (c *Conn) SetDeadline(t time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()

	switch {
	case c.stream == nil || c.detached || c.reason != nil:
	case c.socket.poller == nil:
		c.socket.raw.SetDeadline(t)
	case t.IsZero():
		c.deadline.Store(0)
	default:
		c.deadline.Store(int64(monotonicNow() + time.Until(t)))
	}
}

// Close closes the socket at once, and drops queued output. It also interrupts a
// handshake, and closes a connection that has been detached.
func (c *Conn) Close() { c.closeWith(net.ErrClosed) }

// CloseAfterFlush closes the connection once the kernel has taken all queued output.
// Input is discarded meanwhile. Before Start it is the same as Close.
func (c *Conn) CloseAfterFlush() {
	c.mu.Lock()
	defer c.mu.Unlock()

	c.closing = true
	if c.stream == nil {
		c.closeLocked(net.ErrClosed)
	}
	c.flush()
}

// Detach takes the connection out of the loop. It may be called only from Receive, and
// unread is the part of Receive's data that the handler has not used. The stream that it
// returns blocks as usual: it reads unread first, and writes after all that was sent. The
// handler is not called again. Closing the stream never waits for the peer.
//
// The raw connection is for setting socket options. It is a *net.TCPConn if Wrap was
// given one. If Detach fails, the connection is closed and the handler is told.
func (c *Conn) Detach(unread []byte) (stream, raw net.Conn, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()

	if c.reason != nil || c.closing || c.detached {
		return nil, nil, net.ErrClosed
	}
	if !c.receiving {
		return nil, nil, errors.New("a connection can be detached only from its handler")
	}
	if c.socket.poller != nil {
		if err := c.stopPolling(); err != nil {
			c.closeLocked(err)
			return nil, nil, err
		}
	}

	c.detached = true
	c.socket.raw.SetDeadline(time.Time{})
	c.flush()
	return &detachedConn{Conn: c.stream, owner: c, unread: bytes.Clone(unread), flushed: c.writer}, c.socket.raw, nil
}

func (c *Conn) closeWith(reason error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closeLocked(reason)
}

func (c *Conn) closeLocked(reason error) {
	if c.reason != nil {
		return
	}
	c.reason = reason
	c.queue = queue{}
	c.stopStallTimer()

	if c.socket.poller != nil {
		c.closePolled()
	} else {
		c.socket.raw.Close()
	}

	if c.handler != nil && !c.receiving && !c.detached {
		go c.finish()
	}
}

// finish runs once for each connection in the loop, after it was closed or detached.
func (c *Conn) finish() {
	c.mu.Lock()
	handler := c.handler
	c.handler = nil
	detached := c.detached
	reason := c.reason
	c.mu.Unlock()

	if !detached {
		handler.Closed(reason)
	}
	c.loop.remove(c)
}

// hasOutput must not be called while a goroutine writes.
func (c *Conn) hasOutput() bool { return !c.queue.empty() || len(c.socket.unsent) > 0 }

// flush sees to it that queued output gets written. The caller holds c.mu.
func (c *Conn) flush() {
	switch {
	case c.stream == nil || c.reason != nil || c.writer != nil:
	case c.socket.poller != nil:
		c.flushPolled()
	case c.hasOutput():
		c.writer = make(chan struct{})
		go c.writeBlocking()
	case c.closing:
		c.closeLocked(net.ErrClosed)
	}
}

// startStallTimer does nothing if the timer is running. The caller holds c.mu.
func (c *Conn) startStallTimer() {
	if c.stall != nil || c.reason != nil {
		return
	}

	var timer *time.Timer
	timer = time.AfterFunc(c.loop.config.WriteTimeout, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.stall == timer {
			c.closeLocked(ErrWriteTimeout)
		}
	})
	c.stall = timer
}

func (c *Conn) stopStallTimer() {
	if c.stall != nil {
		c.stall.Stop()
		c.stall = nil
	}
}

var processStart = time.Now()

// monotonicNow is a clock that fits in one word.
func monotonicNow() time.Duration { return time.Since(processStart) }
