package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// WebSocket is the table [websocket] of a gateway's or a table server's file. It opens a second port, for browsers.
//
// It is off by default, because it needs a web certificate or a proxy. Turn it on before an edition lists the node's
// websocket. It gains the clients that cannot open a socket. journal/websockets.md has what each of them costs.
type WebSocket struct {
	Listen string `toml:"listen"` // the address to bind
	// Cert and Key are a web certificate's chain and its key, in PEM. A running node rereads them.
	// Without them, the port speaks plain HTTP, and needs Proxies.
	Cert string `toml:"cert,omitempty"`
	Key  string `toml:"key,omitempty"`
	// Proxies are prefixes, such as 127.0.0.1/32. If there are any, nobody else may connect, and
	// they are believed about each client's address.
	Proxies []netip.Prefix `toml:"proxies,omitempty"`
}

// WebCertificate returns the newest certificate of WebSocket.Cert, or nil if there is none.
func (n *Node) WebCertificate() *tls.Certificate { return n.webCert.Load() }

func (n *Node) loadWebSocket() error {
	w := n.WebSocket
	if w == nil {
		return nil
	}

	_, _, notHostPort := net.SplitHostPort(w.Listen)
	switch {
	case n.ID.Role != netconf.Gateway && n.ID.Role != netconf.Table:
		return errors.New("only gateways and table servers have one")
	case notHostPort != nil:
		return fmt.Errorf("listen: %q is not host:port", w.Listen)
	case (w.Cert == "") != (w.Key == ""):
		return errors.New("set both cert and key, or neither")
	case w.Cert == "" && len(w.Proxies) == 0:
		return errors.New("set cert and key, or list the proxies that hold the certificate")
	}

	for _, proxy := range w.Proxies {
		if !proxy.IsValid() || proxy.Bits() == 0 || proxy.Addr().Is4In6() {
			return fmt.Errorf("proxies: %v is not the prefix of your proxies alone, such as 127.0.0.1/32; whoever it includes can pose as any client", proxy)
		}
	}
	return n.reloadWebCert()
}

func (n *Node) reloadWebCert() error {
	if n.WebSocket == nil || n.WebSocket.Cert == "" {
		return nil
	}
	return n.ifChanged(func(texts [][]byte) error {
		cert, err := tls.X509KeyPair(texts[0], texts[1])
		if err == nil {
			n.webCert.Store(&cert)
		}
		return err
	}, n.WebSocket.Cert, n.WebSocket.Key)
}
