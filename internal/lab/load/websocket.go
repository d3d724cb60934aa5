package load

import (
	"context"
	"net"
	"net/netip"

	"github.com/harborline/deaddrop/client/websocket"
	"github.com/harborline/deaddrop/internal/lab/proxy/netem"
	"github.com/harborline/deaddrop/internal/lab/webcert"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// WebSocketDialer returns a dialer that trusts the run's web certificates.
func (s Spec) WebSocketDialer(n *netconf.Network) websocket.Dialer {
	return websocket.Dialer{Network: following{n}, Roots: webcert.Pool(s.WebRoot)}
}

type following struct{ *netconf.Network }

func (f following) Configuration() *netconf.Network { return f.Network }

// dialAs is dialFrom for one of the generator's clients, which may connect through a WebSocket.
func (g *generator) dialAs(client int, source netip.Addr, to *account) netem.Dial {
	if !g.usesWebSocket(client) {
		return g.dialFrom(source, to)
	}
	return func(ctx context.Context, network, node string) (net.Conn, error) {
		dialer := g.webSockets
		dialer.Dial = func(ctx context.Context, network, web string) (net.Conn, error) {
			// A cut names the node by its usual address.
			toWeb := func(ctx context.Context, network, _ string) (net.Conn, error) {
				return tcpFrom(source)(ctx, network, web)
			}
			return g.withFaults(toWeb, to)(ctx, network, node)
		}
		return dialer.DialContext(ctx, network, node)
	}
}

func (g *generator) usesWebSocket(client int) bool {
	return client < g.numbers.regular && g.Workload.UsesWebSocket(g.numbers.inRecord(client))
}
