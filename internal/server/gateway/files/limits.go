package files

import (
	"context"
	"hash/maphash"
	"io"
	"net"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

// What readers may cost. Each holds about 40 KB, however large the board and however slowly it reads.
const (
	maxConns    = 1024
	maxHeader   = 1 << 10
	idlePeriods = 4
	ioTimeout   = 10 * time.Second // for a request's header, or for one chunk of a response

	// Bandwidth goes round, a chunk at a time, among the readers whose sockets have room.
	// So one that reads slowly or not at all takes nothing from the others.
	chunkSize   = 8 << 10
	defaultRate = 32_000_000 // bytes a second

	// Requests are rationed apart from bytes, so that asking for nothing uses up no bandwidth.
	// A connection's first two are free: a desk asks for the edition and a board.
	requestsPerSecond = 1024
	freeRequests      = 2

	// A newcomer always gets a slot, or idle connections could keep desks out. It takes that of the
	// connection which has gone the longest without a chunk, in the prefix that has the most. Each slot
	// changes hands only so often, or a flood of newcomers would leave nobody the time for a chunk.
	displacementsPerSecond = 1
	// A chunk that waited this long does not count. When all readers wait, the one that has gone the longest
	// without a chunk is the next to get one, and it is fairer to displace them in order of arrival.
	contendedAfter = 50 * time.Millisecond
)

// Share is how many of a gateway's connections should be for files.
func Share(all int) int { return min(max(all/8, 1), maxConns) }

// Accept takes over a connection. When all slots are taken it waits for its turn, until ctx ends.
func (s *Server) Accept(ctx context.Context, raw net.Conn) {
	address, _ := netip.ParseAddrPort(raw.RemoteAddr().String())
	c := &conn{Conn: raw, server: s, prefix: ticket.PrefixOf(address.Addr())}
	if s.slots.Full() && s.arrivals.wait(ctx, c.prefix, 1) != nil {
		raw.Close()
		return
	}

	var cancel context.CancelFunc
	c.ctx, cancel = context.WithCancel(context.Background())
	c.slot = s.slots.AddToGroup(cancelling{raw, cancel}, uint64(c.prefix))
	select {
	case s.listener.conns <- c:
	case <-s.listener.closed:
		c.abort()
	case <-ctx.Done():
		c.abort()
	}
}

// A listener gives net/http the connections that Accept has admitted.
type listener struct {
	conns  chan net.Conn
	closed chan struct{}
}

func (l listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (listener) Close() error   { return nil }
func (listener) Addr() net.Addr { return new(net.TCPAddr) }

// A cancelling connection ends its waits when it loses its slot.
type cancelling struct {
	net.Conn
	cancel context.CancelFunc
}

func (c cancelling) Close() error {
	c.cancel()
	return c.Conn.Close()
}

// A conn is a reader's connection, as net/http sees it.
type conn struct {
	net.Conn
	server  *Server
	prefix  ticket.Prefix
	slot    *connlimit.Pending
	ctx     context.Context // ends with the slot
	onClose func()

	requests int
}

// abort closes the connection at once, and discards what has not been sent.
func (c *conn) abort() { c.slot.Close() }

func (c *conn) awaitRequestTurn(ctx context.Context) error {
	c.requests++
	if c.requests <= freeRequests {
		return nil
	}
	return c.server.requests.wait(ctx, c.prefix, 1)
}

func (c *conn) awaitChunkTurn(size int) error {
	asked := time.Now()
	err := c.server.bytes.wait(c.ctx, c.prefix, size)
	if size == chunkSize && time.Since(asked) < contendedAfter {
		c.slot.Progressed()
	}
	return err
}

func (c *conn) Write(b []byte) (int, error) {
	c.SetWriteDeadline(time.Now().Add(ioTimeout))
	n, err := c.Conn.Write(b)
	if err != nil {
		c.abort()
	}
	return n, err
}

// Close gives the reader time to take the end of its response, which aborting would discard.
// The connection keeps its slot meanwhile.
func (c *conn) Close() error {
	if tcp, ok := c.Conn.(interface{ CloseWrite() error }); ok && c.ctx.Err() == nil && tcp.CloseWrite() == nil {
		c.SetReadDeadline(time.Now().Add(ioTimeout))
		io.CopyN(io.Discard, c.Conn, maxHeader)
	}
	c.abort()
	c.onClose()
	return nil
}

// A fairLimiter is a token bucket with stochastic fair queueing. A caller waits behind the others of its
// prefix, and then behind one caller of each other prefix. Only the first of all reserves tokens. With a
// bare rate.Limiter everyone would, and those who hang up would leave their reservations in front of the rest.
type fairLimiter struct {
	seed     maphash.Seed
	byPrefix [maxConns]chan struct{} // semaphores, as is first
	first    chan struct{}
	tokens   *rate.Limiter
}

func newFairLimiter(perSecond, burst int) *fairLimiter {
	l := &fairLimiter{seed: maphash.MakeSeed(), first: make(chan struct{}, 1), tokens: rate.NewLimiter(rate.Limit(perSecond), burst)}
	for k := range l.byPrefix {
		l.byPrefix[k] = make(chan struct{}, 1)
	}
	return l
}

func (l *fairLimiter) wait(ctx context.Context, prefix ticket.Prefix, tokens int) error {
	own := l.byPrefix[maphash.Comparable(l.seed, prefix)%maxConns]
	for _, queue := range [...]chan struct{}{own, l.first} {
		select {
		case queue <- struct{}{}:
			defer func() { <-queue }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return l.tokens.WaitN(ctx, tokens)
}
