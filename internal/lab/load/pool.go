package load

import (
	"context"
	"maps"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A clientPool is the backend that simulates real clients. They share one Network, so an edition that
// reaches any of them has reached all.
type clientPool struct {
	g *generator
	// loops has the clients. A client's number is its index times len(loops), plus its loop's.
	loops   []*loop
	tasks   sync.WaitGroup // goroutines that outlive the call that started them
	readers []*fetch.Reader
	issuer  *issuer // nil if every handshake is real
	start   time.Time
	latest  atomic.Pointer[plan]
	shards  []atomic.Uint32 // by client: one more than the shard that it was last told
	// idlers cancels the idle sockets of each kind. Only arrange uses it.
	idlers [idlerKinds][]context.CancelFunc

	mu sync.Mutex
	// routes caches verified announcements, so that only one client checks each.
	routes map[netconf.Announcement]*onion.Route
}

// perLoop is how many clients justify another loop.
const perLoop = 5000

func newClientPool(g *generator) (*clientPool, error) {
	c := &clientPool{g: g, start: time.Now(), routes: map[netconf.Announcement]*onion.Route{}}
	c.shards = make([]atomic.Uint32, g.numbers.count())
	if g.Workload.IssuesTickets() {
		var err error
		if c.issuer, err = newIssuer(g.net, filepath.Dir(g.Network)); err != nil {
			return nil, err
		}
	}
	for range g.Workload.BoardReaders() {
		plain := fetch.Plain(g.net, g.dialFrom(g.source(0, 0), nil))
		c.readers = append(c.readers, fetch.NewReader(g.net, plain, fetch.TLS(g.net, plain, wire.FilesALPN)))
	}

	loops := min(max(g.Builders, 1), g.numbers.count()/perLoop+1)
	for n := range loops {
		l := newLoop(c, n, loops)
		c.loops = append(c.loops, l)
		if err := l.openSockets(); err != nil {
			c.closeSockets()
			return nil, err
		}
	}
	return c, nil
}

func (c *clientPool) closeSockets() {
	for _, l := range c.loops {
		l.closeSockets()
	}
}

// nth returns the index of the k'th serving gateway, modulo their number.
func (c *clientPool) nth(k int) int {
	serving := c.g.net.Current().Serving(1, netconf.Gateway)
	return serving[k%len(serving)].Index
}

func (c *clientPool) run(ctx context.Context, stop context.CancelFunc) (err error) {
	for _, l := range c.loops {
		c.tasks.Go(func() { l.run(ctx) })
	}
	if c.issuer != nil {
		err = c.issuer.prepare(ctx)
	}
	if err != nil {
		stop()
	}

	c.tasks.Wait()
	c.closeSockets()
	for _, l := range c.loops {
		l.accounts.record(c.g.recorder) // every connection has been closed, and so counted
	}
	return err
}

func (c *clientPool) arrange(ctx context.Context, p *plan) {
	c.latest.Store(p)
	for _, l := range c.loops {
		l.post(func() { l.arrange(p) })
	}
	c.adjustIdlers(ctx, p)
}

func (c *clientPool) verify(a netconf.Announcement) (*onion.Route, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if route := c.routes[a]; route != nil {
		return route, nil
	}
	route, err := c.g.net.Route(a)
	if err != nil {
		return nil, err
	}
	open := c.g.net.RoundAt(time.Now())
	maps.DeleteFunc(c.routes, func(a netconf.Announcement, _ *onion.Route) bool { return a.Keys.Round+1 < open })
	c.routes[a] = route
	return route, nil
}

// knownRoute returns nil if no client has been told a round's keys.
func (c *clientPool) knownRoute(round uint64) *onion.Route {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, route := range c.routes {
		if route.Round() == round {
			return route
		}
	}
	return nil
}

// route returns the keys as soon as any client has been told them.
func (c *clientPool) route(ctx context.Context, round uint64) (*onion.Route, error) {
	for ; ctx.Err() == nil; sleep.For(ctx, tick) {
		if route := c.knownRoute(round); route != nil {
			return route, nil
		}
	}
	return nil, ctx.Err()
}

// send returns when all of the onions' outcomes are known, or can no longer be learnt.
func (c *clientPool) send(ctx context.Context, p *plan, clients []int, onions []parcel) {
	b := &batch{done: make(chan struct{})}
	b.left.Store(int32(len(clients)))
	for n, l := range c.loops {
		l.post(func() {
			for k, number := range clients {
				if number%len(c.loops) == n {
					l.hand(&l.clients[number/len(c.loops)], pendingOnion{plan: p, parcel: &onions[k], batch: b})
				}
			}
		})
	}

	select {
	case <-b.done:
	case <-ctx.Done():
	}
}

func (c *clientPool) board(ctx context.Context, round uint64, reader int) ([]byte, error) {
	return c.readers[reader].Read(ctx, round)
}

func (c *clientPool) collect(context.Context, uint64) {}
