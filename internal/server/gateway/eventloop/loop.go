// Package eventloop serves many mostly idle connections without a goroutine, a timer or
// a buffer for each. It works below and above crypto/tls, and knows nothing of TLS:
//
//	Handler, Conn.Send ─ stream (TLS, or nothing) ─ Conn.Socket ─ kernel
//
// The handshake runs on the caller's goroutine over Conn.Socket, which blocks like any
// net.Conn. Conn.Start then moves the socket to a poller, which is one goroutine with
// one epoll instance. From then on the socket never blocks: a read with nothing to
// return gives a temporary error, which crypto/tls survives, and a write keeps what the
// kernel does not take.
//
// Ready connections take turns, and a turn reads and writes a bounded number of bytes,
// so one peer cannot starve the others. Limiting a peer's rate is left to the handler.
//
// Connections that are not a *net.TCPConn, and all connections on systems other than
// Linux, get the same API from a reading goroutine and a writing goroutine.
package eventloop

import (
	"cmp"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// MaxQueued limits the bytes from Send that wait for one connection.
	MaxQueued = 16 << 10
	// MaxShared limits the bytes from SendShared that wait for one connection.
	MaxShared = 1 << 20

	// chunkSize is how much is encrypted at once. It bounds the private copy that a
	// peer who does not read can hold of a shared slice.
	chunkSize = 4 << 10

	defaultWriteTimeout = 10 * time.Second
)

// Reasons for closing a connection. See Handler.Closed for the others.
var (
	ErrQueueFull    = errors.New("too much output is waiting for the peer")
	ErrWriteTimeout = errors.New("the peer has stopped reading")
)

// A Handler receives one connection's events. Its methods are never called concurrently,
// nor from inside a method of Conn, so they may take locks that callers of Send hold.
type Handler interface {
	// Receive is given the next bytes of the stream, which are valid until it returns.
	// It must not block, because other connections wait for it.
	//
	// The last of the bytes reached this machine age ago. The age is too low if the
	// kernel merged them with later bytes, and zero where the kernel does not tell. A
	// peer that reorders its TCP segments can inflate it, but by no more than the
	// loop's own backlog and a fifth of a second.
	Receive(data []byte, age time.Duration)

	// Closed is the last call. It is made exactly once after Start, unless Detach has
	// succeeded. The reason is net.ErrClosed after Close or CloseAfterFlush, io.EOF if
	// the peer hung up, os.ErrDeadlineExceeded, ErrQueueFull, ErrWriteTimeout, or an
	// error from the stream.
	Closed(reason error)
}

// Config holds a Loop's settings. The zero value is ready for use.
type Config struct {
	// Pollers is how many goroutines call handlers. The default is one, because each
	// poller wakes separately and so makes the batches smaller.
	Pollers int
	// WriteTimeout is how long a peer may take to accept the next 4 KiB. The default is
	// ten seconds.
	WriteTimeout time.Duration
	// BatchDelay is how long a poller sleeps once it has caught up. Waking a thread
	// costs more than serving a connection, so 20 ms saves most of the CPU time.
	// The delay is included in the age that handlers see.
	BatchDelay time.Duration
}

// A Loop owns connections from Start until they are closed or detached. It uses no
// goroutine or descriptor until it is given a TCP connection.
type Loop struct {
	config  Config
	running sync.WaitGroup // connections whose handler may still be called

	mu      sync.Mutex // is taken after a Conn's
	conns   map[*Conn]struct{}
	pollers []*poller
	next    int // the poller that gets the next connection
	closed  bool
}

// New returns a Loop, which the caller must close.
func New(config Config) *Loop {
	config.Pollers = cmp.Or(config.Pollers, 1)
	config.WriteTimeout = cmp.Or(config.WriteTimeout, defaultWriteTimeout)
	return &Loop{config: config, conns: make(map[*Conn]struct{})}
}

// Wrap takes ownership of an accepted connection. The caller must Start or Close the result.
func (l *Loop) Wrap(raw net.Conn) *Conn {
	c := &Conn{loop: l}
	c.socket = socket{conn: c, raw: raw, local: raw.LocalAddr(), remote: raw.RemoteAddr()}
	configureSocket(raw)
	return c
}

// Close closes every started connection that has not been detached, and waits for their
// handlers. It must not be called from a handler.
func (l *Loop) Close() {
	l.mu.Lock()
	l.closed = true
	conns := l.conns
	l.conns = nil
	pollers := l.pollers
	l.pollers = nil
	l.mu.Unlock()

	for c := range conns {
		c.mu.Lock()
		if !c.detached { // one stays in the map until the handler that detached it returns
			c.closeLocked(net.ErrClosed)
		}
		c.mu.Unlock()
	}
	l.running.Wait()
	for _, p := range pollers {
		p.stop()
	}
}

// add reports whether the loop is still open. If so, the caller must call remove.
func (l *Loop) add(c *Conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()

	if l.closed {
		return false
	}
	l.conns[c] = struct{}{}
	l.running.Add(1)
	return true
}

func (l *Loop) remove(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()

	delete(l.conns, c)
	l.running.Done()
}

// pickPoller goes round-robin, and starts each poller when it is first needed.
func (l *Loop) pickPoller() (*poller, error) {
	l.mu.Lock()
	defer l.mu.Unlock()

	if l.closed {
		return nil, net.ErrClosed
	}
	if l.next == len(l.pollers) {
		p, err := startPoller(l.config.BatchDelay)
		if err != nil {
			return nil, err
		}
		l.pollers = append(l.pollers, p)
	}

	p := l.pollers[l.next]
	l.next = (l.next + 1) % l.config.Pollers
	return p, nil
}
