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

// lifeLane is added to the gateway's number in the record, for every other courier of a client.
const lifeLane = sideLane / 2

// A client is a real courier, and a hand on its connection.
type client struct {
	*crowd
	number  int
	dialTCP func(context.Context, string, string) (net.Conn, error)
	dialTLS func(context.Context, int) (net.Conn, error)

	mu       sync.Mutex
	life     *life // nil while it is away
	lives    int   // how many it has had
	conn     *connlimit.Conn
	gateway  int // of conn
	lane     int // what the record calls conn
	pin      int // the only gateway that it dials, from 1; 0 for any
	away     bool
	errands  int
	uploaded [netconf.Retention + 2]uint64 // the rounds for which its courier uploaded, by round modulo the length
	dropped  []uint64                      // the rounds whose churn it has not come back from
	deaf     net.Conn                      // kept from round to round, and never read
}

// A life is one courier, until it is replaced or goes away.
type life struct {
	*session.Session
	ctx context.Context
	end context.CancelFunc
}

// nth counts round and round the gateways that take clients now.
func (c *crowd) nth(k int) int {
	serving := c.g.net.Current().Serving(1, netconf.Gateway)
	return serving[k%len(serving)].Index
}

func (c *client) slot(round uint64) *uint64 { return &c.uploaded[round%uint64(len(c.uploaded))] }

// live starts a courier. It needs c.mu held.
func (c *client) live(ctx context.Context, gateway int) {
	l := new(life)
	l.ctx, l.end = context.WithCancel(ctx)
	// A courier that was replaced may still be reading its last frame when the
	// next has claimed, at the same gateway. The record must tell the two apart.
	lane := c.lives % 2 * lifeLane
	c.lives++
	dial := func(ctx context.Context, gateway int) (net.Conn, error) {
		giveUp, _ := ctx.Deadline()
		return c.dial(l.ctx, gateway, lane+gateway, time.Until(giveUp))
	}
	observe := func(_ bool, gateway int, f wire.Frame) { c.observe(lane+gateway, f) }
	l.Session = session.New(session.Config{Net: c.g.net, Dial: dial, Gateway: gateway, Route: c.verify, Observe: observe})
	c.life = l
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

// connect starts a client's patience only once the generator has a processor for
// it. Otherwise a crowd would give up on its own delay, and never get through. No
// server can hold the line up for more than a few milliseconds.
func (c *client) connect(ctx context.Context, gateway int, patience time.Duration) (net.Conn, error) {
	select {
	case c.hellos <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	next := sync.OnceFunc(func() { <-c.hellos })
	defer next()
	defer time.AfterFunc(2*time.Millisecond, next).Stop() // a busy generator's timers are late
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return c.dialTLS(ctx, gateway)
}

func (c *client) dial(ctx context.Context, gateway, lane int, patience time.Duration) (net.Conn, error) {
	gateway = c.pinned(gateway)
	conn, err := c.connect(ctx, gateway, patience)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.conn, c.gateway, c.lane = conn.(*connlimit.Conn), gateway, lane
	for _, round := range c.dropped {
		c.g.recorder.mark(round, c.number, check.Rejoined)
	}
	c.dropped = nil
	return conn, nil
}

func (c *client) observe(lane int, f wire.Frame) {
	if u, ok := f.(wire.Upload); ok {
		c.mu.Lock()
		*c.slot(u.Round) = u.Round
		c.mu.Unlock()
	}
	c.g.recorder.saw(c.number, lane, f)
}

// arrange brings the client to a round's start.
func (c *client) arrange(ctx context.Context, part workload.Part, gateway int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.away, c.pin = part.Away, 0
	if part.Pinned {
		if c.pin = 1 + c.nth(gateway); c.life != nil && c.gateway != c.pin-1 {
			c.tasks.Go(c.life.Drop)
		}
	}
	if c.deaf != nil && (part.Reader != workload.Never || part.Away) {
		socketOf(c.deaf).Close()
		c.deaf = nil
	}
	if !c.away && c.life == nil {
		c.live(ctx, c.nth(c.g.From+c.number))
	}
	c.retire()
}

// retire lets a client go away once it has its outcomes. It needs c.mu held.
func (c *client) retire() {
	if c.away && c.errands == 0 && c.life != nil {
		c.life.end()
		c.life = nil
	}
}

func (c *client) churn(ctx context.Context, round uint64, part workload.Part) {
	c.mu.Lock()
	old, conn := c.life, c.conn
	if old == nil || c.away {
		c.mu.Unlock()
		return
	}
	c.g.recorder.mark(round, c.number, check.Dropped)
	c.dropped = append(c.dropped, round)
	if conn != nil {
		socketOf(conn).partBy(ctx, part.Parting, workload.Haunt*c.g.net.Period)
	}
	if part.Churn == workload.Replace {
		c.live(ctx, -1)
		defer old.end()
	}
	c.mu.Unlock()
	if conn != nil && part.Parting == workload.Clean {
		conn.CloseWrite()
	}
	old.Drop()
}

// send returns when the onion's fate is known, or can no longer be.
func (c *client) send(ctx context.Context, p *plan, o *onion.Onion) {
	c.g.recorder.mark(p.round, c.number, check.Handed)
	c.mu.Lock()
	c.errands++
	c.mu.Unlock()
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.errands--
		c.retire()
	}()
	part := p.parts[c.number]
	group := p.group(part)
	if part.Act == workload.WrongLength || part.Act == workload.WrongRound {
		c.trick(ctx, p, o, 0)
		return
	}
	var retries sync.WaitGroup
	doubts, told := make([]bool, group.Retries), false
	for k := range doubts {
		retries.Go(func() { doubts[k] = c.retry(ctx, p, o, k+1) })
	}
	if part.Act != workload.Many && part.Reader == workload.Prompt && group.Withhold == 0 {
		told = c.deliver(ctx, p.round, o, true)
	} else if doubt := c.trick(ctx, p, o, 0); doubt {
		told = c.deliver(ctx, p.round, o, false)
	}
	// A retry may be in the round though the first try never left, or was refused.
	if retries.Wait(); !told && slices.Contains(doubts, true) {
		c.deliver(ctx, p.round, o, false)
	}
}

// deliver sees an onion through, however often the courier is replaced. Without
// upload it only claims. It reports whether an outcome came, which the recorder has then seen.
func (c *client) deliver(ctx context.Context, round uint64, o *onion.Onion, upload bool) bool {
	for ctx.Err() == nil {
		c.mu.Lock()
		l, sent := c.life, !upload || *c.slot(round) == round
		c.mu.Unlock()
		if l == nil {
			break
		}
		err := session.ErrMissed
		// A real client could not have built its onion without being told the keys.
		if !sent {
			_, err = l.Route(l.ctx, round)
		}
		if err == nil || upload && sent && time.Now().Before(c.g.net.Deadline(round)) {
			_, err = l.Deliver(l.ctx, round, o)
		}
		if err != nil && sent {
			_, err = l.Claim(l.ctx, round, o.ID())
		}
		if err == nil || l.ctx.Err() == nil {
			return err == nil
		}
	}
	return false
}

// retry sends the same bytes for the k'th time, behind the courier's back. It
// reports doubt as trick does.
func (c *client) retry(ctx context.Context, p *plan, o *onion.Onion, k int) (doubt bool) {
	part := p.parts[c.number]
	group := p.group(part)
	if sleep.For(ctx, time.Until(c.g.at(p.round, part.Due+group.Withhold+float64(k)*group.RetryGap))); group.RetryElsewhere {
		return c.trick(ctx, p, o, k)
	}
	// Only once the courier has uploaded is it waiting for the answer.
	for ctx.Err() == nil && time.Now().Before(c.g.at(p.round, 0.5)) {
		c.mu.Lock()
		conn, gateway, sent := c.conn, c.lane, *c.slot(p.round) == p.round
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
