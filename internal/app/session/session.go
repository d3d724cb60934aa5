// Package session is one client's connection to the gateways. It gets one onion
// a round to the chain and exactly one outcome back, through reconnects.
//
// A session never opens a reply, so nothing that it sends, and no moment at
// which it sends, can depend on one; and an outcome sets nothing off at once,
// while its caller is busy with it. It keeps no goroutine of its own: Run
// dials and reads, and each Deliver or Claim writes its own frames and keeps
// its own timer. A gateway can make it hold one frame, a few routes and one
// description, and nothing else.
package session

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Config is what a session needs. Net and Dial must be set.
type Config struct {
	Net *netconf.Network
	// Dial returns a connection that is ready for frames; see TLS. It must
	// give up when ctx ends, and the connection must honour deadlines.
	Dial func(ctx context.Context, gateway int) (net.Conn, error)
	// Gateway is the first one to try. Later ones are picked at random, and
	// so is the first if there is no such gateway.
	Gateway int
	// Route verifies an announcement. The default is Net.Route.
	Route func(netconf.Announcement) (*onion.Route, error)
	// Observe, if set, sees each frame just before it is written or just after
	// it is read. It is called from several goroutines, and must not block.
	Observe func(sent bool, gateway int, f wire.Frame)
}

// ErrMissed says that the round's deadline passed with nothing sent: there was
// no connection, or no announcement.
var ErrMissed = errors.New("the round closed before an onion could be sent")

// A State is how things stand with the gateway.
type State uint8

// The states.
const (
	Connecting State = iota // no connection, and no attempt has failed yet
	Connected
	Slow    // connected; a round is overdue
	Stalled // connected; position 1's ledger has no majority
	Offline // the last attempt to connect failed
)

func (s State) String() string {
	return [...]string{"connecting", "connected", "slow", "stalled", "offline"}[s]
}

// A Status is a session's state at one moment.
type Status struct {
	State   State
	Gateway int // the one in use, or last tried
	// ClockWrong says that the gateway's idea of the open round is not ours.
	// It is only the gateway's word, so nothing on the wire depends on it.
	ClockWrong bool
	// Err is why the last connection or attempt ended, while there is none.
	Err error
}

// Announcements are kept from the round before the open one to lookahead rounds
// after it, by our clock. Positions plan less than two ahead.
const (
	lookahead  = 4
	keptRoutes = lookahead + 2
)

// A Session is safe for concurrent use. It does nothing unless Run is running.
type Session struct {
	cfg Config

	mu       sync.Mutex
	status   Status
	link     *link // nil between connections
	requests []*request
	routes   [keptRoutes]*onion.Route // by round, modulo the length
	changed  chan struct{}            // closed at the next event; nil if nobody waits
}

// New returns a session that has not connected yet.
func New(cfg Config) *Session {
	if cfg.Route == nil {
		cfg.Route = cfg.Net.Route
	}
	return &Session{cfg: cfg}
}

// Status returns the present state.
func (c *Session) Status() Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.status
}

// Drop closes the present connection, if any. Run then makes another, without
// holding it against the gateway.
func (c *Session) Drop() {
	c.mu.Lock()
	l := c.link
	c.mu.Unlock()
	if l != nil {
		c.leave(l, errDropped)
	}
}

// Route waits for the round's verified announcement. It returns ErrMissed if
// the round's deadline comes first.
func (c *Session) Route(ctx context.Context, round uint64) (*onion.Route, error) {
	deadline := c.cfg.Net.Deadline(round)
	for {
		c.mu.Lock()
		route, changed := c.route(round), c.nextChange()
		c.mu.Unlock()
		if route != nil {
			return route, nil
		}
		if !time.Now().Before(deadline) {
			return nil, ErrMissed
		}
		if err := wait(ctx, changed, deadline); err != nil {
			return nil, err
		}
	}
}

// route, nextChange and notify need c.mu held.
func (c *Session) route(round uint64) *onion.Route {
	if r := c.routes[round%keptRoutes]; r != nil && r.Round() == round {
		return r
	}
	return nil
}

func (c *Session) nextChange() <-chan struct{} {
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	return c.changed
}

func (c *Session) notify() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

func (c *Session) observe(sent bool, l *link, f wire.Frame) {
	if c.cfg.Observe != nil {
		c.cfg.Observe(sent, l.gateway, f)
	}
}

// wait returns at a change, at the given time if there is one, or with ctx's error.
func wait(ctx context.Context, changed <-chan struct{}, until time.Time) error {
	var due <-chan time.Time
	if !until.IsZero() {
		timer := time.NewTimer(time.Until(until))
		defer timer.Stop()
		due = timer.C
	}
	select {
	case <-changed:
	case <-due:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
