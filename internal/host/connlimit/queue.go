package connlimit

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/stack"
)

// A Queue holds connections that are not yet authenticated. It limits how many there are
// (slots), and how many of them compute at once (turns). It shares both fairly between
// sources, so a flood slows down and displaces its own connections first:
//
//   - When the slots are full, the source that holds the most loses the connection that
//     has made no progress for longest. Protected connections are counted apart, and are
//     spared while they hold at most three quarters of the slots.
//   - Turns go to the sources in rotation, and within a source to its oldest connection.
//
// A source is a remote address, or a group of addresses that the caller has numbered.
// No operation scans the slots. A server accepts connections one at a time, so a flood that made
// each arrival slow would fill the kernel's queue, which is fair to nobody.
type Queue struct {
	slots int
	turns int
	busy  func() bool // see YieldWhile; may be nil
	// maxWait, if set, is how long a connection may wait for a turn; see LimitWaits.
	maxWait time.Duration

	mu        sync.Mutex
	freeTurns int
	held      int // slots
	protected int // how many of those are
	sources   map[sourceKey]*source
	clock     uint64 // counts arrivals and turns, to put them in order

	// Each of these two begins with the source that would lose a connection.
	unprotectedSources ranking[*source]
	protectedSources   ranking[*source]
	rotation           ranking[*source] // the sources that wait for a turn
}

// A sourceKey has either an address or a group.
type sourceKey struct {
	address   netip.Addr
	group     uint64
	protected bool
}

type source struct {
	key      sourceKey
	lastTurn uint64
	held     ranking[*Pending] // the first is the one that it would lose
	waiting  ranking[*Pending] // those that wait for a turn, oldest first

	lossPlace     int // in Queue.unprotectedSources or Queue.protectedSources
	rotationPlace int
}

func newSource(key sourceKey, clock uint64) *source {
	return &source{
		key:      key,
		lastTurn: clock,
		held:     ranking[*Pending]{before: (*Pending).goesBefore, place: func(p *Pending) *int { return &p.heldPlace }},
		waiting:  ranking[*Pending]{before: (*Pending).cameBefore, place: func(p *Pending) *int { return &p.waitingPlace }},
	}
}

func (s *source) losesBefore(other *source) bool {
	switch {
	case s.held.Len() != other.held.Len():
		return s.held.Len() > other.held.Len()
	case s.key.protected != other.key.protected:
		return other.key.protected
	default:
		return s.held.first().goesBefore(other.held.first())
	}
}

func (s *source) computesBefore(other *source) bool {
	if s.lastTurn != other.lastTurn {
		return s.lastTurn < other.lastTurn
	}
	return s.waiting.first().cameBefore(other.waiting.first())
}

// NewQueue returns an empty queue.
func NewQueue(slots, turns int) *Queue {
	byLoss := ranking[*source]{before: (*source).losesBefore, place: func(s *source) *int { return &s.lossPlace }}
	return &Queue{
		slots:              slots,
		turns:              turns,
		freeTurns:          turns,
		sources:            map[sourceKey]*source{},
		unprotectedSources: byLoss,
		protectedSources:   byLoss,
		rotation:           ranking[*source]{before: (*source).computesBefore, place: func(s *source) *int { return &s.rotationPlace }},
	}
}

// YieldWhile makes each turn end with GiveWay. Call it before any connection is added.
func (q *Queue) YieldWhile(busy func() bool) { q.busy = busy }

// LimitWaits closes a connection that has waited so long for one turn. Under a lasting overload, each would otherwise get
// its turn just as its client gives up, and none would be served. Call it before any connection is added.
func (q *Queue) LimitWaits(d time.Duration) { q.maxWait = d }

// Full reports whether one more connection would displace another.
func (q *Queue) Full() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.held >= q.slots
}

// Source returns the address under which a "host:port" is counted: the IPv4 address, or
// the /64 prefix of an IPv6 address, since one host can use all of that. It returns the
// zero address if the host is not an IP address.
func Source(hostPort string) netip.Addr {
	parsed, _ := netip.ParseAddrPort(hostPort)
	address := parsed.Addr().Unmap()
	if !address.Is6() {
		return address
	}
	prefix, _ := address.Prefix(64)
	return prefix.Addr()
}

// A Pending is a connection that holds a slot until it is released or closed.
type Pending struct {
	net.Conn
	queue *Queue

	// The queue's lock guards the rest.
	source   *source
	progress time.Time // its arrival or its latest turn
	waiter   chan bool // not nil while it waits; receives whether it got a turn
	left     bool
	arrival  uint64

	heldPlace    int // in source.held
	waitingPlace int // in source.waiting
}

// Add gives raw a slot, and closes another connection if there was none free.
func (q *Queue) Add(raw net.Conn) *Pending {
	return q.add(raw, sourceKey{address: Source(raw.RemoteAddr().String())})
}

// AddToGroup is Add for a connection whose address the caller knows to be one of many
// with the same owner. The whole group gets one source's share.
func (q *Queue) AddToGroup(raw net.Conn, group uint64) *Pending {
	return q.add(raw, sourceKey{group: group})
}

// gracePeriod is how long a peer may take to answer before it counts as stalled. It
// covers a long round trip and a busy machine.
const gracePeriod = 500 * time.Millisecond

// Backlogged reports whether one more connection would displace one of the group's that
// has not stalled: it is waiting for its turn, or has made progress within gracePeriod.
// That never lasts if no more are added, since turns are short.
func (q *Queue) Backlogged(group uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()

	if q.held < q.slots {
		return false
	}
	victim := q.victim()
	if victim.source.key != (sourceKey{group: group}) {
		return false
	}
	return victim.waiter != nil || time.Since(victim.progress) < gracePeriod
}

func (q *Queue) add(raw net.Conn, key sourceKey) *Pending {
	q.mu.Lock()
	q.clock++
	p := &Pending{Conn: raw, queue: q, progress: time.Now(), arrival: q.clock}
	q.join(p, key)

	var evicted *Pending
	if q.held > q.slots {
		evicted = q.victim()
		q.remove(evicted)
	}
	q.mu.Unlock()

	if evicted != nil {
		evicted.Conn.Close()
	}
	return p
}

// join counts a connection under a source, and leave reverses that.
func (q *Queue) join(p *Pending, key sourceKey) {
	if q.sources[key] == nil {
		q.sources[key] = newSource(key, q.clock)
	}
	p.source = q.sources[key]
	q.rank(p, true)

	q.held++
	if key.protected {
		q.protected++
	}
}

func (q *Queue) leave(p *Pending) {
	q.rank(p, false)
	if p.source.held.Len() == 0 {
		delete(q.sources, p.source.key)
	}

	q.held--
	if p.source.key.protected {
		q.protected--
	}
}

// rank brings every ranking up to date, after a change to a connection or its source.
func (q *Queue) rank(p *Pending, holdsSlot bool) {
	s := p.source
	s.held.update(p, holdsSlot)
	s.waiting.update(p, holdsSlot && p.waiter != nil)

	peers := &q.unprotectedSources
	if s.key.protected {
		peers = &q.protectedSources
	}
	peers.update(s, s.held.Len() > 0)
	q.rotation.update(s, s.waiting.Len() > 0)
}

// victim chooses whom a full queue closes.
func (q *Queue) victim() *Pending {
	if q.protected <= q.slots*3/4 {
		return q.unprotectedSources.first().held.first()
	}
	loser := q.protectedSources.first()
	if q.unprotectedSources.Len() > 0 && q.unprotectedSources.first().losesBefore(loser) {
		loser = q.unprotectedSources.first()
	}
	return loser.held.first()
}

// goesBefore compares connections of one kind. It takes protected ones newest first. A flood can always
// make more progress than the clients that share its prefix, but it cannot have come before them.
func (p *Pending) goesBefore(other *Pending) bool {
	switch {
	case p.source.key.protected:
		return other.cameBefore(p)
	case p.progress.Equal(other.progress):
		return p.cameBefore(other)
	default:
		return p.progress.Before(other.progress)
	}
}

func (p *Pending) cameBefore(other *Pending) bool { return p.arrival < other.arrival }

func (q *Queue) remove(p *Pending) {
	p.left = true
	q.leave(p)

	if p.waiter != nil {
		p.wake(false)
	}
}

// wake ends a connection's wait for a turn.
func (p *Pending) wake(granted bool) {
	p.waiter <- granted
	p.waiter = nil
}

// Protect keeps a connection that has proved useful from being displaced by those that have not.
// Protected connections are sure of only three quarters of the slots, and share those fairly
// between sources. So whoever fills them first can keep neither newcomers nor other clients out.
func (p *Pending) Protect() {
	q := p.queue
	q.mu.Lock()
	defer q.mu.Unlock()

	if key := p.source.key; !p.left && !key.protected {
		q.leave(p)
		key.protected = true
		q.join(p, key)
	}
}

// MoveToAddress counts a connection that came through a proxy under its client's address. Call it before Protect.
func (p *Pending) MoveToAddress(client netip.Addr) {
	p.move(sourceKey{address: Source(netip.AddrPortFrom(client, 0).String())})
}

// MoveToGroup is MoveToAddress for a connection from AddToGroup.
func (p *Pending) MoveToGroup(group uint64) { p.move(sourceKey{group: group}) }

func (p *Pending) move(to sourceKey) {
	q := p.queue
	q.mu.Lock()
	defer q.mu.Unlock()

	if !p.left && p.source.key != to {
		q.leave(p)
		q.join(p, to)
	}
}

// Progressed puts a connection behind the others of its source that could lose their slots.
func (p *Pending) Progressed() {
	q := p.queue
	q.mu.Lock()
	defer q.mu.Unlock()

	if !p.left {
		p.progress = time.Now()
		q.rank(p, true)
	}
}

// Release frees the slot and leaves the connection open. It reports whether the
// connection still had its slot.
func (p *Pending) Release() bool {
	p.queue.mu.Lock()
	defer p.queue.mu.Unlock()

	if p.left {
		return false
	}
	p.queue.remove(p)
	return true
}

// Close frees the slot and closes the connection.
func (p *Pending) Close() error {
	p.Release()
	return p.Conn.Close()
}

// takeTurn waits for a turn. It returns false if the connection loses its slot first.
func (p *Pending) takeTurn() bool { return <-p.requestTurn() }

// requestTurn returns a channel that receives the result of takeTurn.
func (p *Pending) requestTurn() chan bool {
	q := p.queue
	granted := make(chan bool, 1)

	q.mu.Lock()
	if p.left {
		granted <- false
	} else {
		p.waiter = granted
		q.rank(p, true)
		q.grantTurn()
	}
	q.mu.Unlock()

	return granted
}

func (q *Queue) returnTurn() {
	q.mu.Lock()
	defer q.mu.Unlock()

	q.freeTurns++
	q.grantTurn()
}

func (q *Queue) grantTurn() {
	if q.freeTurns == 0 || q.rotation.Len() == 0 {
		return
	}
	next := q.rotation.first().waiting.first()

	q.freeTurns--
	q.clock++
	next.progress = time.Now()
	next.source.lastTurn = q.clock
	next.wake(true)
	q.rank(next, true)
}

// HandshakeQueued is Handshake for a connection in a Queue. It computes only during the
// connection's turns, gives up after timeout, and frees the slot either way.
func (s *Server) HandshakeQueued(p *Pending, timeout time.Duration) (*Conn, error) {
	conn, err := s.HandshakeInSlot(p, timeout)
	if !p.Release() && err == nil {
		return nil, net.ErrClosed
	}
	return conn, err
}

// HandshakeInSlot is HandshakeQueued for a connection that keeps its slot until p is closed.
func (s *Server) HandshakeInSlot(p *Pending, timeout time.Duration) (*Conn, error) {
	return s.HandshakeOver(p.Conn, p, timeout)
}

// HandshakeOver is HandshakeInSlot over a stream that the slot's connection carries, such as a WebSocket.
func (s *Server) HandshakeOver(stream net.Conn, p *Pending, timeout time.Duration) (*Conn, error) {
	timer := time.AfterFunc(timeout, func() { p.Close() })
	defer timer.Stop()

	scheduled := &scheduledConn{Conn: stream, pending: p, anonymous: s.config.ClientAuth == tls.NoClientCert}
	if s.announces {
		scheduled.announcement = mayAnnounce
	}
	// Thousands may be waiting for their first turns, so they do that with small stacks and no state of TLS.
	if _, err := scheduled.Read(nil); err != nil {
		stream.Close()
		return nil, err
	}
	stack.Grow[[20 << 10]byte]()
	conn, err := s.Handshake(scheduled)
	scheduled.endTurn()
	scheduled.pending = nil
	return conn, err
}

// A scheduledConn returns handshake bytes only while it holds a turn, and gives the turn
// back before it waits for the network. So a silent or slow peer delays nobody.
type scheduledConn struct {
	net.Conn
	pending *Pending // nil once no more turns are needed
	unread  []byte
	hasTurn bool
	since   time.Time // when it got the turn
	// An anonymous client's last flight costs almost nothing, and needs no turn. If it waited for one
	// behind every other source's hello, a long queue would let no handshake finish in time.
	anonymous    bool
	announcement announcement
}

func (c *scheduledConn) Read(b []byte) (int, error) {
	if len(c.unread) == 0 {
		if c.pending == nil {
			return c.Conn.Read(b)
		}

		// Read a whole flight of records, so that it takes one turn and not one for each.
		c.endTurn()
		flight := make([]byte, 2<<10)
		n, err := c.Conn.Read(flight)
		if n == 0 {
			return 0, err
		}
		c.unread = flight[:n]
	}

	if c.pending != nil && !c.hasTurn {
		c.hasTurn = c.awaitTurn()
		if !c.hasTurn {
			return 0, net.ErrClosed
		}
		c.since = time.Now()
	}

	n := copy(b, c.unread)
	c.unread = c.unread[n:]
	if len(c.unread) == 0 {
		c.unread = nil
	}
	return n, nil
}

// awaitTurn reads while it waits, which is the only way to learn that the peer has given up.
// In a storm, the turns would otherwise all go to connections that are no longer wanted.
func (c *scheduledConn) awaitTurn() bool {
	granted := c.pending.requestTurn()
	if len(granted) > 0 {
		return <-granted
	}
	if p := c.pending; p.queue.maxWait > 0 {
		defer time.AfterFunc(p.queue.maxWait, func() { p.Close() }).Stop()
	}

	var reading sync.WaitGroup
	reading.Go(func() {
		more, err := io.ReadAll(io.LimitReader(c.Conn, maxHandshake))
		c.unread = append(c.unread, more...)
		// Reaching the limit is no fault, since a request can follow the handshake at once.
		if len(more) < maxHandshake && !errors.Is(err, os.ErrDeadlineExceeded) {
			c.pending.Close()
		}
	})
	hasTurn := c.awaitGrant(granted)

	c.SetReadDeadline(time.Now())
	reading.Wait()
	c.SetReadDeadline(time.Time{})
	return hasTurn
}

func (c *scheduledConn) Write(b []byte) (int, error) {
	c.endTurn()
	if c.pending != nil && c.anonymous && hasEncryptedRecord(b) {
		c.pending = nil
	}
	return c.writeRest(b)
}

// hasEncryptedRecord reports whether a flight of whole records follows the key exchange.
func hasEncryptedRecord(flight []byte) bool {
	const applicationData = 23
	for len(flight) >= headerSize && flight[0] != applicationData {
		flight = flight[min(headerSize+int(binary.BigEndian.Uint16(flight[3:])), len(flight)):]
	}
	return len(flight) >= headerSize
}

// shortestTurn is the least that a turn counts for. It holds only a handshake's arithmetic, and its packets cost as much again.
const shortestTurn = 700 * time.Microsecond

func (c *scheduledConn) endTurn() {
	if !c.hasTurn {
		return
	}
	c.hasTurn = false

	q := c.pending.queue
	if q.busy == nil || !q.busy() {
		q.returnTurn()
		return
	}
	work := max(time.Since(c.since), shortestTurn)
	go func() {
		GiveWay(context.Background(), work, q.turns, q.busy)
		q.returnTurn()
	}()
}
