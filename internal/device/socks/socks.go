// Package socks reaches gateways through a SOCKS5 proxy, such as Tor's.
//
// It connects to the proxy and to nothing else: the proxy resolves names, and if the proxy
// fails, so does the dial. Each connection logs in under a fresh random name, which makes Tor
// give it its own circuit, so that no exit can link two of one person's lines.
package socks

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"strconv"

	"golang.org/x/net/proxy"
)

// A Proxy is a proxy's address, as host:port.
type Proxy string

// Check says whether p has the form of an address.
func (p Proxy) Check() error {
	host, port, _ := net.SplitHostPort(string(p))
	if n, err := strconv.ParseUint(port, 10, 16); host == "" || err != nil || n == 0 {
		return fmt.Errorf("%q is not a proxy's address; Tor's is usually 127.0.0.1:9050", string(p))
	}
	return nil
}

// Dial can be used in place of net.Dialer's DialContext.
func (p Proxy) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	login := &proxy.Auth{User: rand.Text(), Password: rand.Text()}
	dialer, err := proxy.SOCKS5("tcp", string(p), login, new(net.Dialer))
	if err != nil {
		return nil, err
	}
	return dialer.(proxy.ContextDialer).DialContext(ctx, network, address)
}
