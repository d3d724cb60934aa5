// Package streams serves a gateway's TCP port. It makes clients' TLS connections, gives the gateway their
// messages in batches, and takes writes that never wait. It passes connections for files to package files.
//
//	accept ─ first byte ─ TLS handshake ─ tcp.Poller ─ two queues ─ Read
//	   │      │  └─ a letter: Config.Files
//	   WebSocket, at Config.Web
//
// A connection has a goroutine only until its handshake has ended (accept.go). After that, the one goroutine
// that calls Read does all the reading (read.go), and whoever calls Write encrypts and sends. An idle
// connection holds nothing but the state of crypto/tls, which makes every handshake and every record.
//
// No peer can make another wait for long. Slots and handshakes are shared fairly among address prefixes
// (connlimit.Queue). A connection is closed if it sends a length that no message has, sends too much in a
// period, sends no message for four periods, or leaves too much unread.
package streams

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/tcp"
	"github.com/harborline/deaddrop/internal/server/websocket"
)

// idlePeriods is for how many whole periods a connection may send no message.
const idlePeriods = 4

// Config is everything that a Server touches.
type Config struct {
	// TLS secures each connection. It is nil only where there is no network.
	TLS    *tls.Config
	Period time.Duration
	// Web, if set, says which of the listener's connections are WebSockets, and opens those.
	Web *websocket.Port
	// MaxConns is the most connections at once; connlimit.Queue decides which is then closed.
	MaxConns int
	// Handshakes is the most TLS handshakes that compute at once.
	Handshakes int
	// Behind, if set, reports whether datagrams are waiting to be read. It must not block.
	// Handshakes then get only a small part of the processors' time.
	Behind func() bool
	// Pressed, if set, reports whether other work is more urgent. It has the same effect on handshakes.
	Pressed func() bool
	// Overloaded, if set, reports whether the process is short of processor time. It must not block.
	Overloaded func() bool
	// Files, if set, takes over a connection that asks for files. It may wait until ctx ends.
	Files func(ctx context.Context, conn net.Conn)
	Log   *slog.Logger
}

// An ID is a connection's number. It is never zero, and never used again.
type ID uint64

// A Server holds clients' connections, and a value of type S for each, which belongs to the caller of Read.
// All methods but Read are safe for concurrent use. Those that take an ID ignore one that has been closed.
type Server[S any] struct {
	cfg     Config
	slots   *connlimit.Queue
	opening *connlimit.Queue  // those connections that have a goroutine, and their turns
	secure  *connlimit.Server // nil without Config.TLS
	poller  tcp.Poller
	period  atomic.Uint32 // counts those that have passed
	written writeSample

	mu     sync.RWMutex
	conns  map[ID]*conn[S] // those whose handshake has ended; nil once Serve has
	lastID ID

	ready   readyQueues[S]
	batch   []Message[S]
	buffers [BatchSize][maxFramed + 1]byte
}

// A conn is a connection whose handshake has ended.
type conn[S any] struct {
	id     ID
	prefix ticket.Prefix
	slot   *connlimit.Pending // closing it closes everything
	socket tcp.Socket
	stream net.Conn // above TLS

	heardIn   atomic.Uint32 // the period of its latest message
	protected atomic.Bool
	heavy     atomic.Bool // it has sent more in its latest period than a client needs to

	// These belong to readyQueues.
	next     *conn[S]
	queuedAt time.Time // zero unless it is queued

	// These belong to the caller of Read.
	state   S
	partial []byte // what has been decrypted and not yet delivered; nil for most connections
	usage   usage
}

// New returns a Server that has no connections until Serve.
func New[S any](cfg Config) *Server[S] {
	s := &Server[S]{
		cfg:     cfg,
		slots:   connlimit.NewQueue(cfg.MaxConns, 0),
		opening: connlimit.NewQueue(maxOpening, cfg.Handshakes),
		conns:   map[ID]*conn[S]{},
	}
	s.ready.wake = make(chan struct{}, 1)
	s.opening.YieldWhile(func() bool { return s.behind() || (cfg.Pressed != nil && cfg.Pressed()) })
	if cfg.TLS != nil {
		s.secure = connlimit.NewPublicServer(cfg.TLS)
		s.secure.AnnounceWaits()
	}
	return s
}

func (s *Server[S]) conn(id ID) *conn[S] {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.conns[id]
}

// Len is the number of connections that can carry messages.
func (s *Server[S]) Len() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.conns)
}

// framed holds buffers for a message and its length, since they escape to the heap.
var framed = sync.Pool{New: func() any { return new([wire.PrefixSize + wire.PlainWelcomeSize]byte) }}

// Write sends a message, after its length. It never waits, and does not keep the message.
func (s *Server[S]) Write(id ID, message []byte) {
	c := s.conn(id)
	if c == nil {
		return
	}
	s.written.add(id)
	buffer := framed.Get().(*[wire.PrefixSize + wire.PlainWelcomeSize]byte)
	defer framed.Put(buffer)
	if _, err := c.stream.Write(wire.AppendFramed(buffer[:0], message)); err != nil {
		c.slot.Close()
	}
}

// Protect keeps a connection whose client waits for an outcome from being displaced by newcomers.
func (s *Server[S]) Protect(id ID) {
	if c := s.conn(id); c != nil && !c.protected.Swap(true) {
		c.slot.Protect()
	}
}

// Age is a lower bound on how long ago a connection's latest input reached the machine. It makes a system call.
func (s *Server[S]) Age(id ID) time.Duration {
	if c := s.conn(id); c != nil {
		return c.socket.Age()
	}
	return 0
}

// Close ends a connection, and discards whatever it has not yet sent.
func (s *Server[S]) Close(id ID) {
	if c := s.conn(id); c != nil {
		c.slot.Close()
	}
}

// endPeriod closes the connections that have been idle for too long. Periods are counted, and not
// timed, so that a gateway which was paused does not take all its clients for idle.
func (s *Server[S]) endPeriod() {
	ended := s.period.Add(1) - 1
	if s.behind() {
		return // a connection may have input that has not been read, and its client could not get another
	}

	var idle []*conn[S]
	s.mu.RLock()
	for _, c := range s.conns {
		if int32(ended-c.heardIn.Load()) >= idlePeriods {
			idle = append(idle, c)
		}
	}
	s.mu.RUnlock()

	for _, c := range idle {
		c.slot.Close()
	}
}

func (s *Server[S]) closeAll() {
	s.mu.Lock()
	conns := s.conns
	s.conns = nil
	s.mu.Unlock()

	for _, c := range conns {
		c.slot.Close()
	}
	s.poller.Close()
}
