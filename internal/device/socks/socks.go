// Package socks reaches gateways through a SOCKS5 proxy, such as Tor's.
//
// It connects to the proxy and to nothing else: the proxy resolves names, and if the proxy
// fails, so does the dial. Each connection logs in under a fresh random name, which makes Tor
// give it its own circuit, so that no exit can link two of one person's lines. A proxy that takes no login is refused.
package socks

import (
	"context"
	"crypto/rand"
	"errors"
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
	dialer, err := proxy.SOCKS5("tcp", string(p), login, loginDialer{})
	if err != nil {
		return nil, err
	}
	return dialer.(proxy.ContextDialer).DialContext(ctx, network, address)
}

// ErrNoLogin says that the proxy did not ask for a login, and so would not isolate the connection.
var ErrNoLogin = errors.New("the proxy takes no login, so it cannot keep your connections apart; " +
	"in Tor's SocksPort, remove PreferSOCKSNoAuth and NoIsolateSOCKSAuth")

// A loginDialer connects to a proxy that must ask for a login. Package proxy always offers to go
// without one too, and does not say which the proxy chose.
type loginDialer struct{}

func (d loginDialer) Dial(network, address string) (net.Conn, error) {
	return d.DialContext(context.Background(), network, address)
}

func (loginDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &loginConn{Conn: conn}, nil
}

// The second byte from a proxy is its choice of method (RFC 1928, section 3).
const (
	methodOffset  = 1
	methodNoLogin = 0
)

// A loginConn fails if the proxy chooses to take no login. That is before the proxy is told any destination.
type loginConn struct {
	net.Conn
	read int // counted only until the method has been read
}

func (c *loginConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if at := methodOffset - c.read; at >= 0 {
		c.read += n
		if at < n && b[at] == methodNoLogin {
			return 0, ErrNoLogin
		}
	}
	return n, err
}
