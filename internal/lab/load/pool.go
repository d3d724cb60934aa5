package load

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/app/session"
	"github.com/harborline/deaddrop/internal/lab/proxy/netem"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/sleep"
)

// A clientPool is the backend that simulates real clients. They share one Network, so an edition that
// reaches any of them has reached all.
type clientPool struct {
	g         *generator
	clients   []*client // by number; nil for one that never uses TLS
	datagrams *datagramClients
	tasks     sync.WaitGroup // goroutines that outlive the call that started them
	readers   []*session.Reader
	start     time.Time
	hellos    chan struct{} // a semaphore for handshakes that are starting
	// idlers cancels the idle sockets of each kind. Only arrange uses it.
	idlers [idlerKinds][]context.CancelFunc

	mu sync.Mutex
	// routes caches verified announcements, so that only one client checks each.
	routes map[netconf.Announcement]*onion.Route
}

// perSource is how many clients share a loopback address. The kernel slows
// down long before an address runs out of ports.
const perSource = 2000

// maxScouts is how many clients on each transport ask for a round's keys as soon as it is planned.
const maxScouts = 4

func newClientPool(g *generator) (*clientPool, error) {
	c := &clientPool{
		g:       g,
		clients: make([]*client, g.numbers.regular),
		start:   time.Now(),
		hellos:  make(chan struct{}, 4*max(g.Builders, 1)),
		routes:  map[netconf.Announcement]*onion.Route{},
	}
	to, _ := netip.ParseAddrPort(c.address(c.nth(0)))
	transports := g.Workload.Transports()
	// An idle socket borrows the address and the pinned gateway of any client.
	idlers := g.Workload.Most(func(t workload.Traffic) float64 {
		return t.Hostile.Mute + t.Hostile.Abandoning + t.Hostile.Idle + t.Hostile.Trickling
	})

	var dial netem.Dial
	var secure func(context.Context, int) (net.Conn, error)
	for i := range c.clients {
		if i%perSource == 0 {
			dialer := &net.Dialer{KeepAlive: -1}
			if k := (g.From + i) / perSource; manyLoopbacks && to.Addr().IsLoopback() && to.Addr().Is4() {
				dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 1, byte(k%250), byte(k/250+1))}
				dialer.Control = deferPortChoice
			}
			dial = g.wrapDial(dialer.DialContext)
			secure = session.TLS(g.net, dial)
		}
		if tls, _ := transports(g.From + i); tls || idlers > 0 {
			c.clients[i] = &client{clientPool: c, number: i, dialTCP: dial, dialTLS: secure}
		}
	}
	for range g.Workload.BoardReaders() {
		c.readers = append(c.readers, session.NewReader(g.net, secure))
	}

	var err error
	c.datagrams, err = newDatagramClients(c)
	return c, err
}

// wrapDial puts the injected cuts and delays on a dialer's connections.
func (g *generator) wrapDial(dial netem.Dial) netem.Dial {
	return dialSocket(g.delayDial(g.gate.Around(dial)))
}

func (c *clientPool) address(gateway int) string {
	node, _ := c.g.net.Node(netconf.ID{Position: 1, Role: netconf.Gateway, Index: gateway})
	return node.Address
}

func (c *clientPool) run(ctx context.Context) {
	c.datagrams.run(ctx)
	<-ctx.Done()
	c.tasks.Wait()
	c.datagrams.close()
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
	for _, l := range c.datagrams.loops {
		l.do(func() { l.arrange(p) })
	}

	scouts := 0
	for i, each := range c.clients {
		if each == nil {
			continue
		}
		part := p.parts[i]
		part.Away = part.Away || !part.TLS
		each.arrange(ctx, part, p.Hostile.Gateway)
		if part.Away {
			continue
		}

		if !each.knows(p.round) {
			ask := c.g.at(p.round, part.Due-keysLead)
			if scouts < maxScouts {
				scouts++
				ask = c.start
			}
			c.at(ctx, ask, func() { each.askForKeys(p.round) })
		}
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
		if p.parts[client].TLS {
			wg.Go(func() { c.clients[client].send(ctx, p, &onions[i]) })
		}
	}
	select {
	case <-c.datagrams.send(ctx, p, clients, onions):
	case <-ctx.Done():
	}
	wg.Wait()
}

func (c *clientPool) board(ctx context.Context, round uint64, reader int) ([]byte, error) {
	return c.readers[reader].Read(ctx, round)
}

func (c *clientPool) collect(context.Context, uint64) {}
