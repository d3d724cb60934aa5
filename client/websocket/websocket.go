// Package websocket reaches a network's gateways and table servers through WebSockets, which are
// all that a browser can open. It also gets through firewalls that pass only HTTPS.
//
// A WebSocket carries the same bytes as a TCP connection, with the same TLS inside. So a web host learns no more than
// anyone else on the path does. It can tell this package from a browser, and either from a client that uses TCP.
//
// A browser adds its name, its languages, the page's origin and the host's cookies. So under js/wasm, give the program a
// WebSocket that a sandboxed, credentialless frame opens, as the readers' site does in internal/app/site/page/frame.js.
//
//	line, err := client.New(client.Config{Network: n, Store: store, Dial: (&websocket.Dialer{Network: n}).DialContext})
package websocket

import (
	"context"
	"crypto/x509"
	"fmt"
	"net"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A Dialer opens the WebSockets that a network's editions list. Only Network must be set.
// Under js/wasm the browser makes the connections, and the other fields are ignored.
type Dialer struct {
	// Network is the *client.Network that the line uses, so that it follows new editions.
	Network interface{ Configuration() *netconf.Network }
	// Dial, if set, makes the TCP connections, for instance through a proxy.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Roots, if set, replace the system's in checking web certificates.
	Roots *x509.CertPool
}

// DialContext is for client.Config.Dial and client.NewBoards. It takes a node's usual address, and connects to its WebSocket.
func (d *Dialer) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	url, listed := d.Network.Configuration().WebSocketAt(address)
	if !listed {
		return nil, fmt.Errorf("the network's configuration lists no WebSocket for %s; its operators must add one", address)
	}
	conn, err := d.open(ctx, url)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", url, err)
	}
	return conn, nil
}
