package rpc

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

const (
	// keepInterval is how often a node looks for peers that are new, or whose connections are lost.
	keepInterval = 500 * time.Millisecond
	// maxOpening is how many connections a node opens at once before they are needed. So when a whole
	// position starts, its handshakes go at the pace of its processors, and do not all time out together.
	maxOpening = 8
)

// A dialer opens a connection in two steps, because only the second costs processor time.
type dialer interface {
	connect(ctx context.Context, to netconf.ID) (net.Conn, error)
	// handshake closes raw if it fails.
	handshake(ctx context.Context, to netconf.ID, raw net.Conn) (net.Conn, error)
}

// A pool holds a client's links: two to each peer, of which one carries bulk calls and the other the rest.
// It is safe for concurrent use.
type pool struct {
	dialer   dialer
	schedule netconf.Schedule
	keeping  atomic.Bool  // idle connections stay open
	lastDial atomic.Int64 // how long the last successful dial took, as a time.Duration
	dials    struct{ first, closed, silent atomic.Int64 }

	mu    sync.Mutex
	links map[route]*link
}

// A route names a link.
type route struct {
	to     netconf.ID
	bulk   bool
	stripe int // the first is the bulk link itself, and the others are opened when they are first needed
}

func newPool(d dialer, schedule netconf.Schedule) *pool {
	return &pool{dialer: d, schedule: schedule, links: map[route]*link{}}
}

func (p *pool) link(r route) *link {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.links[r] == nil {
		p.links[r] = &link{pool: p, to: r.to}
	}
	return p.links[r]
}

// send is a Client's way to make a call.
func (p *pool) send(ctx context.Context, r route, call multiplex.Call) (status int, body []byte, err error) {
	return p.link(r).send(ctx, call)
}

// KeepConnected opens the connections to some peers now, so that no call has to wait for a handshake.
// It asks for the list again twice a second, and opens those that are new or lost. stop closes all
// connections. Call KeepConnected at most once, on a client from Connect that has not been used yet.
func (c *Client) KeepConnected(peers func() []netconf.ID) (stop func()) {
	c.pool.keeping.Store(true)
	ctx, cancel := context.WithCancel(context.Background())
	var keeper sync.WaitGroup
	keeper.Go(func() {
		for ctx.Err() == nil {
			c.pool.openMissing(ctx, peers())
			sleep.For(ctx, keepInterval)
		}
	})

	return func() {
		cancel()
		keeper.Wait()
		c.pool.close()
	}
}

// CannotReach reports whether a client from Connect has failed to connect to a node, and has had no answer since.
func (c *Client) CannotReach(id netconf.ID) bool { return c.pool.link(route{to: id}).isDown() }

// IsConnected reports whether a client from Connect has a connection to a node that is not known to be silent.
func (c *Client) IsConnected(id netconf.ID) bool { return c.pool.link(route{to: id}).isUp() }

// Dials counts a client's dials, by whether the link had never been open, had closed, or was silent.
func (c *Client) Dials() map[string]int64 {
	if c.pool == nil {
		return nil
	}
	d := &c.pool.dials
	return map[string]int64{"first_use": d.first.Load(), "after_close": d.closed.Load(), "after_silence": d.silent.Load()}
}

func (p *pool) openMissing(ctx context.Context, peers []netconf.ID) {
	var opening errgroup.Group
	opening.SetLimit(maxOpening)
	for _, to := range peers {
		for _, bulk := range []bool{false, true} {
			l := p.link(route{to: to, bulk: bulk})
			if !l.dueToReopen() {
				continue
			}
			opening.Go(func() error {
				// A silent peer must not hold up the others. Its dial goes on without us. But if all dials
				// are slow, to begin more would only make them time out.
				waiting, cancel := context.WithTimeout(ctx, keepInterval+2*time.Duration(p.lastDial.Load()))
				defer cancel()
				if conn, _, err := l.await(waiting); err == nil {
					conn.ping(waiting) // the peer finishes its half of the handshake after we do
				}
				return nil
			})
		}
	}
	opening.Wait()
}

func (p *pool) close() {
	p.keeping.Store(false) // so a dial that is still under way leaves nothing for good
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.links {
		l.close()
	}
}
