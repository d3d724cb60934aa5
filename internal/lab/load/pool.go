package load

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/app/session"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/sleep"
)

// A clientPool is the backend that simulates real clients. They share one Network, so an edition that
// reaches any of them has reached all.
type clientPool struct {
	g       *generator
	clients []*client
	tasks   sync.WaitGroup // goroutines that outlive the call that started them
	readers []*session.Reader
	start   time.Time
	hellos  chan struct{} // a semaphore for handshakes that are starting
	// idlers cancels the idle sockets of each kind. Only arrange uses it.
	idlers [idlerKinds][]context.CancelFunc

	mu sync.Mutex
	// routes caches verified announcements, so that only one client checks each.
	routes map[netconf.Announcement]*onion.Route
}

// perSource is how many clients share a loopback address. The kernel slows
// down long before an address runs out of ports.
const perSource = 2000

func newClientPool(g *generator) *clientPool {
	c := &clientPool{g: g, start: time.Now(), hellos: make(chan struct{}, 4*max(g.Builders, 1)), routes: map[netconf.Announcement]*onion.Route{}}
	to, _ := netip.ParseAddrPort(c.address(c.nth(0)))
	var dial func(context.Context, string, string) (net.Conn, error)
	var secure func(context.Context, int) (net.Conn, error)
	for i := range g.To - g.From {
		if i%perSource == 0 {
			dialer := &net.Dialer{KeepAlive: -1}
			// Other systems have only 127.0.0.1.
			if k := (g.From + i) / perSource; to.Addr().IsLoopback() && to.Addr().Is4() && runtime.GOOS == "linux" {
				dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 1, byte(k/250), byte(k%250+1))}
				dialer.Control = deferPortChoice
			}
			dial = dialSocket(g.gate.Around(dialer.DialContext))
			secure = session.TLS(g.net, dial)
		}
		c.clients = append(c.clients, &client{clientPool: c, number: i, dialTCP: dial, dialTLS: secure})
	}
	for range g.Workload.BoardReaders() {
		c.readers = append(c.readers, session.NewReader(g.net, secure))
	}
	return c
}

func (c *clientPool) address(gateway int) string {
	node, _ := c.g.net.Node(netconf.ID{Position: 1, Role: netconf.Gateway, Index: gateway})
	return node.Address
}

func (c *clientPool) run(ctx context.Context) {
	<-ctx.Done()
	c.tasks.Wait()
}

// at runs f at a time, unless ctx ends first.
func (c *clientPool) at(ctx context.Context, when time.Time, f func()) {
	c.tasks.Go(func() {
		if sleep.For(ctx, time.Until(when)); ctx.Err() == nil {
			f()
		}
	})
}

func (c *clientPool) arrange(ctx context.Context, p *plan) {
	for i, each := range c.clients {
		part := p.parts[i]
		each.arrange(ctx, part, p.Hostile.Gateway)
		if part.Churn != workload.Stay {
			c.at(ctx, c.g.at(p.round, part.ChurnAt), func() { each.churn(ctx, p.round, part) })
		}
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

// route returns the keys as soon as any client has been told them.
func (c *clientPool) route(ctx context.Context, round uint64) (route *onion.Route, err error) {
	for ; ctx.Err() == nil; sleep.For(ctx, tick) {
		c.mu.Lock()
		for _, r := range c.routes {
			if r.Round() == round {
				route = r
			}
		}
		c.mu.Unlock()
		if route != nil {
			return route, nil
		}
	}
	return nil, ctx.Err()
}

func (c *clientPool) send(ctx context.Context, p *plan, clients []int, onions []onion.Onion) {
	var wg sync.WaitGroup
	for i, client := range clients {
		wg.Go(func() { c.clients[client].send(ctx, p, &onions[i]) })
	}
	wg.Wait()
}

func (c *clientPool) board(ctx context.Context, round uint64, reader int) ([]byte, error) {
	return c.readers[reader].Read(ctx, round)
}

func (c *clientPool) collect(context.Context, uint64) {}
