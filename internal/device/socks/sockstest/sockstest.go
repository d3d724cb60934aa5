// Package sockstest runs a real SOCKS5 proxy on loopback for tests, and
// remembers what it was asked for.
package sockstest

import (
	"context"
	"io"
	"log"
	"net"
	"slices"
	"sync"

	"github.com/armon/go-socks5"
)

// A Request is one connection, as the proxy saw it.
type Request struct {
	User string
	Name string // empty if the client gave an IP address
}

// A Proxy takes any login, and resolves every name to 127.0.0.1.
type Proxy struct {
	net.Listener

	mu       sync.Mutex
	requests []Request
}

// Start returns a proxy that serves until it is closed.
func Start() (*Proxy, error) {
	p := new(Proxy)
	server, err := socks5.New(&socks5.Config{Credentials: p, Resolver: p, Rules: p, Logger: log.New(io.Discard, "", 0)})
	if err != nil {
		return nil, err
	}
	if p.Listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
		return nil, err
	}
	go server.Serve(p)
	return p, nil
}

// Requests lists the connections so far.
func (p *Proxy) Requests() []Request {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.requests)
}

// Valid is for the server.
func (*Proxy) Valid(_, _ string) bool { return true }

// Resolve is for the server.
func (*Proxy) Resolve(ctx context.Context, _ string) (context.Context, net.IP, error) {
	return ctx, net.IPv4(127, 0, 0, 1), nil
}

// Allow is for the server.
func (p *Proxy) Allow(ctx context.Context, r *socks5.Request) (context.Context, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.requests = append(p.requests, Request{r.AuthContext.Payload["Username"], r.DestAddr.FQDN})
	return ctx, true
}
