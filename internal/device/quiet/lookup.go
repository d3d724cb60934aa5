package quiet

// A dial passes the gates and only then looks its name up, so whoever answers the lookup chooses when
// the next packet leaves: another query, a SYN, or a datagram that has waited. So a dial's context
// carries the gates that it has passed, and each of those packets waits at them again.

import (
	"context"
	"net"
	"syscall"
	"time"
)

type gateKey struct{}

// gateOf returns a gate that is shut while any of those in a dial's context is.
func gateOf(ctx context.Context) Gate {
	if g, ok := ctx.Value(gateKey{}).(Gate); ok {
		return g
	}
	return func() time.Duration { return 0 }
}

// addTo returns a function that adds the gate to the context of each dial.
func (g Gate) addTo(dial DialFunc) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		outer := gateOf(ctx)
		both := Gate(func() time.Duration { return max(g(), outer()) })
		return dial(context.WithValue(ctx, gateKey{}, both), network, address)
	}
}

// keepAlive is the silence after which TCP sends a probe. Go's default would cost two packets in each round of 30 s.
// But a period can be an hour long, and a NAT may forget a connection that is idle for a few minutes.
const keepAlive = time.Minute

// dialDirect is net.Dialer's DialContext, behind the gates in its context. It does not change which
// resolver the system uses. Go's own, which is the one on Linux, waits at the gates. That of macOS
// or Windows repeats its queries by itself, as the kernel repeats a segment.
func dialDirect(ctx context.Context, network, address string) (net.Conn, error) {
	g := gateOf(ctx)
	usual := net.DefaultResolver
	dialer := net.Dialer{
		KeepAlive: keepAlive,
		Resolver:  &net.Resolver{PreferGo: usual.PreferGo, StrictErrors: usual.StrictErrors, Dial: g.toNameServer(usual.Dial)},
		ControlContext: func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
			g.wait(ctx)
			return ctx.Err()
		},
	}
	return dialer.DialContext(ctx, network, address)
}

// toNameServer puts a resolver's connections behind the gate. Its reads wait too, because it
// counts the next query's timeout from the end of the last one.
func (g Gate) toNameServer(dial DialFunc) DialFunc {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		// The resolver ends ctx at a query's timeout, which must not open the gate.
		gated, _ := g.Transport(context.WithoutCancel(ctx), 0, dial, nil)
		c, err := gated(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if _, ok := c.(*conn).Conn.(net.PacketConn); ok {
			return packetConn{c}, nil
		}
		return c, nil
	}
}

// A packetConn tells the resolver, by its type, that the connection carries datagrams.
type packetConn struct{ net.Conn }

func (c packetConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	n, err := c.Read(buffer)
	return n, c.RemoteAddr(), err
}

func (c packetConn) WriteTo(data []byte, _ net.Addr) (int, error) { return c.Write(data) }

// LookUpWith passes a way to look names up to the socket below, with this socket's gate added.
// Of several sockets that wrap one another, the outermost is made last, and so names all gates.
func (s *socket) LookUpWith(dial DialFunc) {
	if inner, ok := s.Socket.(interface{ LookUpWith(DialFunc) }); ok {
		inner.LookUpWith(s.queue.gate.addTo(dial))
	}
}
