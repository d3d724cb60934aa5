package load

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/courier"
	"github.com/harborline/deaddrop/internal/frame"
	"github.com/harborline/deaddrop/internal/network"
	"github.com/harborline/deaddrop/internal/onion"
)

// A crowd is the road of real clients: a courier and a TLS connection each.
type crowd struct {
	g        *generator
	couriers []*courier.Courier

	mu sync.Mutex
	// routes spares all but one client the check of an announcement.
	routes map[network.Announcement]*onion.Route
}

// perSource is how many clients share a loopback address. The kernel slows
// down long before an address runs out of ports.
const perSource = 2000

func newCrowd(g *generator) *crowd {
	c := &crowd{g: g, routes: map[network.Announcement]*onion.Route{}}
	gateways := g.net.Positions[0].Gateways
	to, _ := netip.ParseAddrPort(gateways[0].Address)
	var dial func(context.Context, int) (net.Conn, error)
	for i := range g.To - g.From {
		if i%perSource == 0 {
			dialer := &net.Dialer{KeepAlive: -1}
			// Other systems have only 127.0.0.1.
			if k := (g.From + i) / perSource; to.Addr().IsLoopback() && to.Addr().Is4() && runtime.GOOS == "linux" {
				dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 1, byte(k/250), byte(k%250+1))}
			}
			dial = courier.TLS(g.net, dialer.DialContext)
		}
		c.couriers = append(c.couriers, courier.New(courier.Config{
			Net:     g.net,
			Dial:    dial,
			Gateway: (g.From + i) % len(gateways),
			Route:   c.verify,
			Observe: func(_ bool, gateway int, f frame.Frame) { g.recorder.saw(i, gateway, f) },
		}))
	}
	return c
}

func (c *crowd) run(ctx context.Context) {
	var wg sync.WaitGroup
	start := time.Now()
	for i, each := range c.couriers {
		sleep(ctx, start.Add(c.g.Connect*time.Duration(i)/time.Duration(len(c.couriers))))
		wg.Go(func() { each.Run(ctx) })
	}
	wg.Wait()
}

func (c *crowd) verify(a network.Announcement) (*onion.Route, error) {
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
	maps.DeleteFunc(c.routes, func(a network.Announcement, _ *onion.Route) bool { return a.Keys.Round+1 < open })
	c.routes[a] = route
	return route, nil
}

// route returns the keys as soon as any client has been told them.
func (c *crowd) route(ctx context.Context, round uint64) (route *onion.Route, err error) {
	for ; ctx.Err() == nil; sleep(ctx, time.Now().Add(tick)) {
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

func (c *crowd) send(ctx context.Context, round uint64, clients []int, onions []onion.Onion) {
	var wg sync.WaitGroup
	for i, client := range clients {
		wg.Go(func() {
			// A real client could not have built its onion without being told the
			// keys itself. What Deliver returns, the recorder has already seen.
			if _, err := c.couriers[client].Route(ctx, round); err == nil {
				c.couriers[client].Deliver(ctx, round, &onions[i])
			}
		})
	}
	wg.Wait()
}

func (c *crowd) collect(context.Context, uint64) {}
