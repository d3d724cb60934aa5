package load

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/app/session"
	"github.com/harborline/deaddrop/internal/connlimit"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/sleep"
)

// sessionStream is added to the gateway's number in the record for every second session of a client.
const sessionStream = rawStream / 2

// A client is one simulated user on TLS: a real Session, and access to its connection for injecting churn.
type client struct {
	*clientPool
	number  int
	dialTCP func(context.Context, string, string) (net.Conn, error)
	dialTLS func(context.Context, int) (net.Conn, error)

	mu       sync.Mutex
	current  *incarnation // nil while the client is offline
	sessions int          // how many sessions it has had
	conn     *connlimit.Conn
	gateway  int // of conn
	stream   int // what the record calls conn
	pin      int // the only gateway that it dials, from 1; 0 for any
	away     bool
	pending  int
	told     roundSet                      // the rounds whose announcement its session has
	uploaded [netconf.Retention + 2]uint64 // the rounds for which its session uploaded, indexed by round modulo the length
	dropped  []uint64                      // the rounds in which it was disconnected and has not yet reconnected
	unread   net.Conn                      // kept from round to round, and never read
}

// An incarnation is one Session of a client. It lasts until churn replaces it or the client goes
// offline.
type incarnation struct {
	*session.Session
	ctx context.Context
	end context.CancelFunc
}

// nth returns the index of the k'th serving gateway, modulo their number.
func (c *clientPool) nth(k int) int {
	serving := c.g.net.Current().Serving(1, netconf.Gateway)
	return serving[k%len(serving)].Index
}

func (c *client) slot(round uint64) *uint64 { return &c.uploaded[round%uint64(len(c.uploaded))] }

// startSession starts a new Session. The caller must hold c.mu.
func (c *client) startSession(ctx context.Context, gateway int) {
	l := new(incarnation)
	l.ctx, l.end = context.WithCancel(ctx)
	// A replaced session may still be reading its last frame when its successor claims at the same
	// gateway. The record must tell the two apart.
	stream := c.sessions % 2 * sessionStream
	c.sessions++
	c.told = roundSet{}
	dial := func(ctx context.Context, gateway int) (net.Conn, error) {
		giveUp, _ := ctx.Deadline()
		return c.dial(l.ctx, gateway, stream+gateway, time.Until(giveUp))
	}
	observe := func(_ bool, gateway int, f wire.Frame) { c.observe(stream+gateway, f) }
	l.Session = session.New(session.Config{Net: c.g.net, Dial: dial, Gateway: gateway, Route: c.verify, Observe: observe})
	c.current = l
	c.at(l.ctx, c.start.Add(c.g.Connect*time.Duration(c.number)/time.Duration(len(c.clients))), func() { l.Run(l.ctx) })
}

func (c *client) pinned(gateway int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pin != 0 {
		return c.pin - 1
	}
	return gateway
}

// connect opens a TLS connection. Its timeout starts only once the generator has a processor free for
// the handshake; otherwise many clients would time out on the generator's own queue. A slow server
// blocks that queue for at most a few milliseconds.
func (c *client) connect(ctx context.Context, gateway int, timeout time.Duration) (net.Conn, error) {
	select {
	case c.hellos <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	next := sync.OnceFunc(func() { <-c.hellos })
	defer next()
	defer time.AfterFunc(2*time.Millisecond, next).Stop() // a busy generator's timers are late
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return c.dialTLS(ctx, gateway)
}

func (c *client) dial(ctx context.Context, gateway, stream int, timeout time.Duration) (net.Conn, error) {
	gateway = c.pinned(gateway)
	conn, err := c.connect(ctx, gateway, timeout)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.conn, c.gateway, c.stream = conn.(*connlimit.Conn), gateway, stream
	for _, round := range c.dropped {
		c.g.recorder.mark(round, c.number, check.Rejoined)
	}
	c.dropped = nil
	return conn, nil
}

func (c *client) observe(stream int, f wire.Frame) {
	switch f := f.(type) {
	case wire.Upload:
		c.mu.Lock()
		*c.slot(f.Round) = f.Round
		c.mu.Unlock()
	case wire.Announce:
		c.mu.Lock()
		c.told.add(f.Keys.Round)
		c.mu.Unlock()
	}
	c.g.recorder.saw(c.number, stream, f)
}

// arrange prepares the client for the start of a round.
func (c *client) arrange(ctx context.Context, part workload.Part, gateway int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.away, c.pin = part.Away, 0
	if part.Pinned {
		if c.pin = 1 + c.nth(gateway); c.current != nil && c.gateway != c.pin-1 {
			c.tasks.Go(c.current.Drop)
		}
	}
	if c.unread != nil && (part.Reader != workload.Never || part.Away) {
		socketOf(c.unread).Close()
		c.unread = nil
	}
	if !c.away && c.current == nil {
		c.startSession(ctx, c.nth(c.g.From+c.number))
	}
	c.retire()
}

func (c *client) knows(round uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.told.has(round)
}

// askForKeys has the session fetch a round's announcement, which the pool then knows.
func (c *client) askForKeys(round uint64) {
	c.mu.Lock()
	current := c.current
	c.mu.Unlock()
	if current != nil {
		current.Route(current.ctx, round)
	}
}

// retire takes a client offline once it has all of its outcomes. The caller must hold c.mu.
func (c *client) retire() {
	if c.away && c.pending == 0 && c.current != nil {
		c.current.end()
		c.current = nil
	}
}

func (c *client) churn(ctx context.Context, round uint64, part workload.Part) {
	c.mu.Lock()
	old, conn := c.current, c.conn
	if old == nil || c.away {
		c.mu.Unlock()
		return
	}
	c.g.recorder.mark(round, c.number, check.Dropped)
	c.dropped = append(c.dropped, round)
	if conn != nil {
		socketOf(conn).setCloseMode(ctx, part.CloseMode, workload.SilentPeriods*c.g.net.Period)
	}
	if part.Churn == workload.Replace {
		c.startSession(ctx, -1)
		defer old.end()
	}
	c.mu.Unlock()
	if conn != nil && part.CloseMode == workload.Clean {
		conn.CloseWrite()
	}
	old.Drop()
}

// send returns when the onion's outcome is known, or can no longer be learnt.
func (c *client) send(ctx context.Context, p *plan, o *onion.Onion) {
	c.g.recorder.mark(p.round, c.number, check.Handed)
	c.mu.Lock()
	c.pending++
	c.mu.Unlock()
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.pending--
		c.retire()
	}()
	part := p.parts[c.number]
	group := p.group(part)
	if part.Act == workload.WrongLength || part.Act == workload.WrongRound {
		c.sendRaw(ctx, p, o, 0)
		return
	}
	var retries sync.WaitGroup
	unknowns, told := make([]bool, group.Retries), false
	for k := range unknowns {
		retries.Go(func() { unknowns[k] = c.retry(ctx, p, o, k+1) })
	}
	if part.Act != workload.Many && part.Reader == workload.Prompt && group.Withhold == 0 {
		told = c.deliver(ctx, p.round, o, true)
	} else if unknown := c.sendRaw(ctx, p, o, 0); unknown {
		told = c.deliver(ctx, p.round, o, false)
	}
	// A retry may be in the round though the first try never left, or was refused.
	if retries.Wait(); !told && slices.Contains(unknowns, true) {
		c.deliver(ctx, p.round, o, false)
	}
}

// deliver uploads an onion and waits for its outcome, however often the session is replaced. If upload
// is false it only claims. It reports whether an outcome arrived.
func (c *client) deliver(ctx context.Context, round uint64, o *onion.Onion, upload bool) bool {
	for ctx.Err() == nil {
		c.mu.Lock()
		l, sent := c.current, !upload || *c.slot(round) == round
		c.mu.Unlock()
		if l == nil {
			break
		}
		var outcome wire.Outcome
		err := session.ErrMissed
		// A real client could not have built its onion without being told the keys.
		if !sent {
			_, err = l.Route(l.ctx, round)
		}
		if err == nil || upload && sent && time.Now().Before(c.g.net.Deadline(round)) {
			outcome, err = l.Deliver(l.ctx, round, o)
		}
		if err != nil && sent {
			outcome, err = l.Claim(l.ctx, round, o.ID())
		}
		if err == nil {
			c.g.recorder.delivered(c.number, outcome, time.Now())
		}
		if err == nil || l.ctx.Err() == nil {
			return err == nil
		}
	}
	return false
}

// retry uploads the same bytes for the k'th time, bypassing the session. Its result is that of
// sendRaw.
func (c *client) retry(ctx context.Context, p *plan, o *onion.Onion, k int) (unknown bool) {
	part := p.parts[c.number]
	group := p.group(part)
	if sleep.For(ctx, time.Until(c.g.at(p.round, part.Due+group.Withhold+float64(k)*group.RetryGap))); group.RetryElsewhere {
		return c.sendRaw(ctx, p, o, k)
	}
	// The session expects an answer only after it has uploaded.
	for ctx.Err() == nil && time.Now().Before(c.g.at(p.round, 0.5)) {
		c.mu.Lock()
		conn, gateway, sent := c.conn, c.stream, *c.slot(p.round) == p.round
		c.mu.Unlock()
		if sent {
			f := wire.Upload{Round: p.round, Onion: *o}
			c.g.recorder.saw(c.number, gateway, f)
			conn.SetWriteDeadline(time.Now().Add(c.g.net.Period))
			conn.Write(wire.Append(nil, f))
			break
		}
		sleep.For(ctx, tick)
	}
	return false
}
