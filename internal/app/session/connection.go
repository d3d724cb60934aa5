package session

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/harborline/deaddrop/internal/connlimit"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// maxFrames is the most that a gateway may send in a period. An honest one that
// owes every round that can be claimed sends under a third of it.
const maxFrames = 512

// Why a session left a gateway.
var (
	errDropped    = errors.New("the connection was dropped on request")
	errFailBack   = errors.New("going back to the first gateway")
	errSilent     = errors.New("the gateway fell silent")
	errUnanswered = errors.New("the gateway did not answer an upload")
	errCutOff     = errors.New("the gateway cannot reach its position")
	errProtocol   = errors.New("the gateway broke the protocol")
)

// A link is one connection.
type link struct {
	conn    net.Conn
	gateway int
	// writing is a lock that can be waited for with a context.
	writing chan struct{}

	// The session's lock guards the rest.
	heard  time.Time   // the last Waiting or Outcome
	useful bool        // it brought a receipt or an outcome
	err    error       // why it ended
	moving *time.Timer // see move
}

// TLS makes a Config.Dial from a raw dial function, such as net.Dialer's
// DialContext. The connection is to the gateway named, and to nobody else.
func TLS(n *netconf.Network, dial func(ctx context.Context, network, address string) (net.Conn, error)) func(context.Context, int) (net.Conn, error) {
	return func(ctx context.Context, gateway int) (net.Conn, error) {
		id := netconf.ID{Position: 1, Role: netconf.Gateway, Index: gateway}
		node, listed := n.Node(id)
		if now := n.Current().Nodes(1, netconf.Gateway); listed && gateway < len(now) && now[gateway].Address != "" {
			node = now[gateway] // a later edition's machine may not be up yet
		} else if !listed {
			return nil, fmt.Errorf("gateway %d has left the network", gateway)
		}
		raw, err := dial(ctx, "tcp", node.Address)
		if err != nil {
			return nil, err
		}
		config := n.DialTLS(id)
		config.NextProtos = []string{wire.ALPN}
		conn, err := connlimit.Client(ctx, raw, config)
		if err == nil && conn.ConnectionState().NegotiatedProtocol != wire.ALPN {
			err = fmt.Errorf("it does not speak %s", wire.ALPN)
		}
		if err != nil {
			raw.Close()
			return nil, fmt.Errorf("handshake with gateway %d: %w", gateway, err)
		}
		return conn, nil
	}
}

// Run keeps one connection up until ctx ends, and returns ctx's error.
func (c *Session) Run(ctx context.Context) error {
	r := retry{period: c.cfg.Net.Period}
	r.follow(c.cfg.Net.Current())
	gateway := c.cfg.Gateway
	if gateway < 0 || gateway >= len(r.gateways) || r.barred(gateway) {
		gateway = r.pick()
	}
	r.home = gateway
	for ctx.Err() == nil {
		err := c.visit(ctx, gateway, &r)
		if err != errDropped && err != errFailBack {
			r.blame(gateway, time.Now())
		}
		c.rest(ctx, r.pause())
		r.follow(c.cfg.Net.Current())
		if gateway = r.pick(); err == errFailBack {
			gateway = r.home
		} else if (err == errDropped || len(r.failed) > maxStrayed) && r.gateways[gateway].Serves() {
			r.home, r.homeFailures = gateway, 0
		}
	}
	return ctx.Err()
}

// rest pauses between attempts. While an onion waits for a gateway, the pause
// shrinks with the time that is left, so that backing off does not cost the round.
func (c *Session) rest(ctx context.Context, pause time.Duration) {
	n, start := c.cfg.Net, time.Now()
	for until := start.Add(pause); ctx.Err() == nil && time.Now().Before(until); {
		c.mu.Lock()
		for _, e := range c.requests {
			if deadline := n.Deadline(e.round); e.onion != nil && !e.accepted && time.Now().Before(deadline) {
				left := deadline.Sub(start).Seconds() / n.Period.Seconds()
				until = start.Add(min(pause, max(time.Duration(left*float64(pause)), firstPause(n.Period))))
			}
		}
		changed := c.nextChange()
		c.mu.Unlock()
		wait(ctx, changed, until)
	}
}

// visit connects to a gateway, and returns why that connection ended.
func (c *Session) visit(ctx context.Context, gateway int, r *retry) error {
	giveUp := time.Now().Add(r.dialTimeout())
	dialCtx, cancel := context.WithDeadline(ctx, giveUp)
	conn, err := c.cfg.Dial(dialCtx, gateway)
	cancel()

	c.mu.Lock()
	c.status.Gateway, c.status.Err = gateway, err
	if err != nil {
		c.status.State = Offline
		c.mu.Unlock()
		if now := time.Now(); !now.Before(giveUp) {
			r.timedOut(now)
		}
		return err
	}
	l := &link{conn: conn, gateway: gateway, writing: make(chan struct{}, 1)}
	c.link, c.status.State = l, Connected
	c.notify()
	c.mu.Unlock()

	defer context.AfterFunc(ctx, func() { c.leave(l, errDropped) })()
	c.leave(l, c.read(l, r))

	c.mu.Lock()
	defer c.mu.Unlock()
	if l.useful {
		r.strikes, r.spent, r.timeouts, r.fresh, r.forgave = 0, 0, 0, 0, false
	}
	return l.err
}

// leave ends a link. The first reason given stands.
func (c *Session) leave(l *link, why error) {
	c.mu.Lock()
	if c.link != l {
		c.mu.Unlock()
		return
	}
	if c.link, l.err = nil, why; l.moving != nil {
		l.moving.Stop()
	}
	c.status.State, c.status.Err = Connecting, why
	c.notify()
	c.mu.Unlock()
	hangUp(l.conn)
}

// hangUp goes under TLS, which would first write a farewell, and wait on a
// gateway that reads nothing.
func hangUp(conn net.Conn) {
	if secure, ok := conn.(*connlimit.Conn); ok {
		conn = secure.NetConn()
	}
	conn.Close()
}

func (c *Session) write(ctx context.Context, l *link, f wire.Frame) {
	select {
	case l.writing <- struct{}{}:
		defer func() { <-l.writing }()
	case <-ctx.Done():
		return
	}
	c.observe(true, l, f)
	l.conn.SetWriteDeadline(time.Now().Add(patience(c.cfg.Net.Period)))
	if _, err := l.conn.Write(wire.Append(nil, f)); err != nil {
		c.leave(l, err)
	}
}

// read takes frames until there is a reason to leave.
func (c *Session) read(l *link, r *retry) error {
	n := c.cfg.Net
	l.conn.SetReadDeadline(later(time.Now(), n.Opens(1)).Add(r.greeting()))
	var since time.Time
	var editions editionReceiver
	moving := false
	stay := func() bool { return false }
	defer func() { stay() }()
	for frames := 0; frames <= maxFrames; frames++ {
		f, err := wire.Read(l.conn)
		if err != nil {
			return err
		}
		c.observe(false, l, f)
		now := time.Now()
		if now.Sub(since) >= n.Period {
			since, frames = now, 0
		}
		l.conn.SetReadDeadline(now.Add(idleLimit(n.Period)))
		switch f := f.(type) {
		case wire.Edition:
			editions.take(n, f)
		case wire.Announce:
			err = c.announced(f.Announcement, now)
			rehoused := r.follow(n.Current())
			if !moving && (rehoused || !r.gateways[l.gateway].Serves() && now.After(r.homeAt)) {
				moving = true
				c.move(l, rand.N(moveRounds), moveRounds)
			}
		default:
			err = c.answered(l, f, now)
		}
		if err != nil {
			return err
		}
		if o, ok := f.(wire.Outcome); ok && !moving && now.Before(n.Overdue(o.Round)) && r.failBack(l.gateway, now) {
			stay()
			stay = c.scheduleFailBack(l, n.Overdue(o.Round)).Stop
		}
	}
	return errProtocol
}

// scheduleFailBack ends a link at a fixed moment of the round, if every outcome was in by
// overdue. Sooner, the close and the handshake would share a processor with
// whatever is done about the reply, and their timing would show it. Later, they
// would meet the next message's composing, and leave a move less time to go wrong in.
func (c *Session) scheduleFailBack(l *link, overdue time.Time) *time.Timer {
	return time.AfterFunc(time.Until(overdue.Add(c.cfg.Net.Period/20)), func() {
		if !c.busy(l, overdue) {
			c.leave(l, errFailBack)
		}
	})
}

func (c *Session) announced(a netconf.Announcement, now time.Time) error {
	round, open := a.Keys.Round, c.cfg.Net.RoundAt(now)
	stray := round < open-1 || round > open+lookahead
	c.mu.Lock()
	known := stray && c.status.ClockWrong || !stray && c.route(round) != nil
	c.mu.Unlock()
	if known {
		return nil
	}
	route, err := c.cfg.Route(a)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if stray { // a signed one may still be a replay, so this proves nothing
		c.status.ClockWrong = true
		return nil
	}
	c.routes[round%keptRoutes] = route
	c.notify()
	return nil
}

// answered records what the gateway said. Answers to nothing that we asked on
// this link are dropped.
func (c *Session) answered(l *link, f wire.Frame, now time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.link != l {
		return l.err
	}
	defer c.notify()
	switch f := f.(type) {
	case wire.Accepted:
		if e := c.asked(l, f.Round); e != nil && e.step == uploaded {
			e.step, e.accepted = owed, true
			l.useful, c.status.ClockWrong = true, false
		}
	case wire.Outcome:
		if f.Status < wire.Replied || f.Status > wire.Expired {
			return errProtocol
		}
		if e := c.asked(l, f.Round); e != nil && e.outcome == nil {
			e.outcome = &f
			l.useful, l.heard, c.status.State = true, now, Connected
		}
	case wire.Waiting:
		if e := c.asked(l, f.Round); e != nil {
			e.heldAt = now
		}
		switch l.heard = now; f.State {
		case wire.Slow:
			c.status.State = Slow
		case wire.Stalled:
			c.status.State = Stalled
		default:
			return errCutOff
		}
	case wire.Refused:
		return c.refused(l, f, now)
	default:
		return errProtocol
	}
	return nil
}

func (c *Session) refused(l *link, f wire.Refused, now time.Time) error {
	n, slack := c.cfg.Net, patience(c.cfg.Net.Period)
	if f.Reason == wire.Late || f.Reason == wire.Early {
		// A clock that is ahead is never late. Such a refusal has only waited to be read.
		ahead := f.Reason == wire.Early && f.Open < n.RoundAt(now.Add(-slack))
		c.status.ClockWrong = ahead || f.Open > n.RoundAt(now.Add(slack))
	}
	stay := f.Reason == wire.Late || f.Reason == wire.Early || f.Reason == wire.Second
	switch e := c.asked(l, f.Round); {
	case e == nil:
	case e.step == uploaded:
		e.step, e.refusal = refused, &RefusedError{f}
	default: // a claim, or an upload that it had accepted
		stay = false
	}
	if stay {
		return nil
	}
	return &RefusedError{f}
}
