//go:build cluster && linux

package site

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/armon/go-socks5"
)

// A wiretap is a browser's SOCKS5 proxy. It reaches only the test's own servers, and records what an observer of the link sees.
type wiretap struct {
	net.Listener
	roles map[string]string // of the servers, by address

	mu      sync.Mutex
	packets []packet
	links   int
}

// A packet is a TLS record, or one read or write of a link without TLS.
type packet struct {
	at     time.Time
	role   string
	link   int
	up     bool
	length int
}

const hostRole = "host" // of the site, which has no TLS here

func newWiretap(t *testing.T, roles map[string]string) *wiretap {
	w := &wiretap{roles: roles}
	server, err := socks5.New(&socks5.Config{Resolver: w, Dial: w.dial, Logger: log.New(io.Discard, "", 0)})
	must(t, err)
	w.Listener, err = net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { w.Close() })
	go server.Serve(w)
	return w
}

var errNotOurs = errors.New("not one of the test's servers")

// Resolve is for the SOCKS server. It looks up no name.
func (w *wiretap) Resolve(ctx context.Context, name string) (context.Context, net.IP, error) {
	if ip := net.ParseIP(name); ip != nil {
		return ctx, ip, nil
	}
	return ctx, nil, errNotOurs
}

func (w *wiretap) dial(_ context.Context, _, address string) (net.Conn, error) {
	role, ours := w.roles[address]
	if !ours {
		return nil, errNotOurs
	}
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return nil, err
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	w.links++
	return &tappedConn{
		Conn: conn,
		up:   stream{wiretap: w, like: packet{role: role, link: w.links, up: true}},
		down: stream{wiretap: w, like: packet{role: role, link: w.links}},
	}, nil
}

func (w *wiretap) seen() []packet {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.packets)
}

type tappedConn struct {
	net.Conn
	up, down stream
}

func (c *tappedConn) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	c.down.add(buffer[:n])
	return n, err
}

func (c *tappedConn) Write(data []byte) (int, error) {
	c.up.add(data)
	return c.Conn.Write(data)
}

// CloseWrite is how the SOCKS server passes on the browser's hanging up.
func (c *tappedConn) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

// A stream cuts one direction of a link into packets.
type stream struct {
	*wiretap
	like    packet
	partial []byte
}

func (s *stream) add(data []byte) {
	const header = 5
	s.partial = append(s.partial, data...)
	for len(s.partial) >= header {
		p := s.like
		p.at = time.Now()
		p.length = len(s.partial)
		if p.role != hostRole {
			p.length = header + int(binary.BigEndian.Uint16(s.partial[3:]))
		}
		if p.length > len(s.partial) {
			return
		}

		s.partial = s.partial[p.length:]
		s.mu.Lock()
		s.packets = append(s.packets, p)
		s.mu.Unlock()
	}
}
