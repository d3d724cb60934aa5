package gateway

import (
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// What one connection may cost.
const (
	maxFrames    = 64 // a period
	maxPending   = 40 // outcomes owed at once; our client waits for 27 at most
	maxOutbox    = 16 << 10
	idlePeriods  = 4
	writeTimeout = 10 * time.Second
)

// A conn is one client's connection.
type conn struct {
	gateway *Gateway
	socket  net.Conn
	raw     net.Conn    // the socket, under TLS once that is ready
	slot    slot[*conn] // guarded by the gateway's lock

	// These belong to the reading goroutine.
	window uint64 // the round in whose intake frames were counted
	frames int
	upload *pendingReply // the latest one

	mu        sync.Mutex
	ready     bool // past the handshake, and not closed
	outbox    []byte
	ahead     []byte        // a description, which is written before the outbox
	edition   int           // of the last one that was sent
	writing   chan struct{} // not nil while a goroutine writes; closed when it stops
	announced [4]uint64     // the rounds whose keys were sent, by round modulo 4
	replies   []*pendingReply
}

// A pendingReply is an outcome that a connection is waiting for. conn.mu guards its fields.
type pendingReply struct {
	conn       *conn
	claim      wire.Claim
	since      time.Time
	dispatcher *dispatcher // nil if the round had expired when it was claimed
	accepted   bool
	sent       bool
}

func (c *conn) read() {
	g := c.gateway
	c.mu.Lock()
	c.ready = true
	c.pushDescription()
	c.mu.Unlock()
	c.announce(0)
	for first := true; ; first = false {
		c.raw.SetReadDeadline(time.Now().Add(idlePeriods * g.Net.Period))
		f, err := wire.Read(c.raw)
		if err != nil && !errors.Is(err, wire.ErrMalformed) {
			return
		}
		now := g.Relay.Now() // after the last byte, however slowly that came
		open := g.Net.RoundAt(now)
		if c.window != open {
			c.window, c.frames = open, 0
		}
		c.frames++
		var fatal wire.Reason
		switch f := f.(type) {
		case wire.Upload:
			c.takeUpload(f, open)
		case wire.Claim:
			c.takeClaim(f, now)
		case wire.Fetch:
			if first {
				c.serveReader(f)
				return
			}
			fatal = wire.Malformed
		default:
			fatal = wire.Malformed
		}
		if c.frames > maxFrames || c.pending() > maxPending {
			fatal = wire.Flooding
		}
		if fatal != 0 {
			c.hangUp(wire.Refused{Reason: fatal, Open: open})
			return
		}
	}
}

func (c *conn) takeUpload(f wire.Upload, open uint64) {
	refuse := func(why wire.Reason) { c.send(wire.Refused{Round: f.Round, Reason: why, Open: open}) }
	claim := wire.Claim{Round: f.Round, ID: f.Onion.ID(), Shard: wire.NoShard}
	switch again := c.upload != nil && c.upload.claim.Round == f.Round; {
	case again && c.upload.claim.ID == claim.ID:
		// A repeat must not be refused as late: the first may be in the round.
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.upload.accepted && !c.upload.sent {
			c.push(wire.Accepted{Round: f.Round, Shard: c.upload.claim.Shard})
		}
	case again:
		refuse(wire.Second)
	case f.Round < open:
		refuse(wire.Late)
	case f.Round > open:
		refuse(wire.Early)
	case !c.gateway.hasRoom(), !c.gateway.Relay.Latest().Before(c.gateway.Net.Deadline(open)):
		refuse(wire.Closed)
	default:
		if d := c.expect(claim, c.gateway.dispatcherFor(claim.Round)); d == nil {
			refuse(wire.Second)
		} else {
			c.upload = d
			c.gateway.submit(d, &f.Onion)
			c.gateway.moveSlot(c, c.gateway.slots.upload)
		}
	}
}

func (c *conn) takeClaim(f wire.Claim, now time.Time) {
	g := c.gateway
	open := g.Net.RoundAt(now)
	if f.Round > open {
		c.send(wire.Refused{Round: f.Round, Reason: wire.Early, Open: open})
		return
	}

	var p *dispatcher
	if f.Round >= g.Net.Oldest(now) {
		p = g.dispatcherFor(f.Round)
	}
	d := c.expect(f, p)
	if d == nil {
		c.send(wire.Refused{Round: f.Round, Reason: wire.Second, Open: open})
		return
	}

	if p == nil {
		if o, known := g.oldOutcome(f.Round); known {
			d.deliver(o)
		}
	}
}

func (c *conn) pending() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.replies)
}

// expect records a pending reply, and gives it to p unless p is nil. Asking twice for one onion
// makes one pending reply, and so one outcome. It returns nil if another onion's is owed for
// the round.
func (c *conn) expect(claim wire.Claim, p *dispatcher) *pendingReply {
	d := &pendingReply{conn: c, claim: claim, since: time.Now(), dispatcher: p}
	c.mu.Lock()
	for _, old := range c.replies {
		if old.claim.Round == claim.Round {
			defer c.mu.Unlock()
			if old.claim.ID != claim.ID {
				return nil
			}
			return old
		}
	}
	c.replies = append(c.replies, d)
	c.mu.Unlock()
	if p != nil {
		p.add(d)
	}
	return d
}

func (d *pendingReply) wasAccepted() bool {
	d.conn.mu.Lock()
	defer d.conn.mu.Unlock()
	return d.accepted
}

func (d *pendingReply) dropReceipt() {
	d.conn.mu.Lock()
	defer d.conn.mu.Unlock()
	d.claim.Shard = wire.NoShard
}

func (d *pendingReply) accept(shard uint16) {
	d.conn.mu.Lock()
	defer d.conn.mu.Unlock()
	if !d.sent {
		d.accepted, d.claim.Shard = true, shard
		d.conn.push(wire.Accepted{Round: d.claim.Round, Shard: shard})
	}
}

// deliver sends the outcome, and in the same write any keys that the client lacks.
func (d *pendingReply) deliver(o wire.Outcome) {
	c := d.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if !d.sent {
		d.sent = true
		c.replies = slices.DeleteFunc(c.replies, func(other *pendingReply) bool { return other == d })
		c.push(o)
		c.pushAnnouncements()
	}
}

// outstanding returns the claim, unless it is sent or the client has left.
func (d *pendingReply) outstanding() (wire.Claim, bool) {
	d.conn.mu.Lock()
	defer d.conn.mu.Unlock()
	return d.claim, !d.sent && d.conn.ready
}

// remind sends Waiting for each outcome that is overdue, and for each upload
// whose round has no intake yet.
func (c *conn) remind(now time.Time, state wire.State) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, d := range c.replies {
		if now.Before(c.gateway.Net.Overdue(d.claim.Round)) && c.gateway.Relay.IsOpen(d.claim.Round) {
			continue
		}
		waiting := wire.Waiting{Round: d.claim.Round, State: state}
		if limit := c.gateway.Net.Period / 10; d.dispatcher != nil && d.dispatcher.stuck(limit) && time.Since(d.since) > limit {
			waiting.State = wire.CutOff
		}
		c.push(waiting)
	}
}

// announce sends the keys that the client lacks, unless it has those of round.
func (c *conn) announce(round uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if round == 0 || c.announced[round%4] != round {
		c.pushAnnouncements()
	}
}

// pushAnnouncements leaves out closed rounds, whose keys linger in a stall: they would
// tell the client that its clock is ahead. The caller holds c.mu.
func (c *conn) pushAnnouncements() {
	open := c.gateway.Net.RoundAt(c.gateway.Relay.Now())
	for _, a := range *c.gateway.announcements.Load() {
		if last := &c.announced[a.round%4]; c.ready && *last < a.round && a.round >= open {
			if c.edition < c.gateway.Net.At(a.round).Edition { // it may name other signing keys
				c.pushDescription()
			}
			*last = a.round
			c.outbox = append(c.outbox, a.frame...)
			c.flush()
		}
	}
}

func (c *conn) send(f wire.Frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.push(f)
}

// push queues a frame. The caller holds c.mu.
func (c *conn) push(f wire.Frame) {
	if c.ready {
		c.outbox = wire.Append(c.outbox, f)
		c.flush()
	}
}

func (c *conn) flush() {
	switch {
	case len(c.outbox) > maxOutbox: // the client does not read
		c.closeLocked()
	case c.writing == nil:
		c.writing = make(chan struct{})
		go c.write()
	}
}

func (c *conn) write() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.ahead)+len(c.outbox) > 0 {
		c.mu.Unlock()
		// Clients that have left keep their turns, so the line has a limit.
		if g := c.gateway; g.writes.Tokens() > -float64(g.MaxConns) {
			time.Sleep(g.writes.Reserve().Delay())
		}
		c.mu.Lock()
		out := c.ahead
		if c.ahead = nil; out == nil {
			out, c.outbox = c.outbox, nil
		}
		c.mu.Unlock()
		c.raw.SetWriteDeadline(time.Now().Add(writeTimeout))
		_, err := c.raw.Write(out)
		c.mu.Lock()
		if err != nil {
			c.closeLocked()
		}
	}
	close(c.writing)
	c.writing = nil
}

// hangUp says why, and waits until that is written or has timed out.
func (c *conn) hangUp(why wire.Refused) {
	c.send(why)
	c.drain()
}

// drain takes no more frames for the outbox, and waits for those that are in it.
func (c *conn) drain() {
	c.mu.Lock()
	c.ready = false
	writing := c.writing
	c.mu.Unlock()
	if writing != nil {
		<-writing
	}
}

func (c *conn) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closeLocked()
}

// closeLocked closes the socket under TLS, which never waits for the client.
func (c *conn) closeLocked() {
	c.ready, c.outbox, c.ahead = false, nil, nil
	c.socket.Close()
}
