package gatewaytest

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A stream is a gateway's end of a connection.
type stream struct {
	gateway int
	serial  ticket.Serial
	dial    *Event
	out     chan []byte
	ctx     context.Context
	close   func()
}

func (w *World) gatewayAt(address string) int {
	return slices.IndexFunc(w.Net.Newest().Positions[0].Gateways, func(n netconf.Node) bool { return n.Address == address })
}

// Dial can be used in place of net.Dialer's DialContext.
func (w *World) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if w.DialOther != nil && !strings.HasPrefix(address, "gateway") {
		return w.DialOther(ctx, network, address)
	}
	g := w.gatewayAt(address)
	s := &stream{gateway: g, serial: newSerial(), dial: w.record(Event{Gateway: g, dial: true}), out: make(chan []byte, 4096)}
	if g < 0 || w.Mode(g) == Down || w.ctx.Err() != nil {
		return nil, errors.New("connection refused")
	}

	near, far := net.Pipe()
	s.ctx, s.close = context.WithCancel(w.ctx)
	context.AfterFunc(s.ctx, func() { far.Close() })
	if w.Mode(g) != Paused {
		w.start(func() { w.serve(s, far) })
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	w.streams = append(slices.DeleteFunc(w.streams, func(s *stream) bool { return s.ctx.Err() != nil }), s)
	return near, nil
}

// A peekedConn is a connection whose first byte has been looked at.
type peekedConn struct {
	net.Conn
	r *bufio.Reader
}

func (c peekedConn) Read(b []byte) (int, error) { return c.r.Read(b) }

func (w *World) serve(s *stream, raw net.Conn) {
	defer s.close()
	peeked := peekedConn{raw, bufio.NewReader(raw)}
	first, err := peeked.r.Peek(1)
	if err != nil {
		return
	}

	var conn net.Conn = peeked
	protocol := wire.FilesALPN
	if first[0] != 'G' {
		config := &tls.Config{Certificates: []tls.Certificate{w.certificate(s.gateway)}, NextProtos: []string{wire.ALPN, wire.FilesALPN}, SessionTicketsDisabled: true}
		secure := tls.Server(conn, config)
		if secure.Handshake() != nil {
			return
		}
		conn = secure
		protocol = secure.ConnectionState().NegotiatedProtocol
	}
	w.start(func() {
		for {
			select {
			case data := <-s.out:
				conn.Write(data)
			case <-s.ctx.Done():
				return
			}
		}
	})

	if protocol == wire.ALPN {
		w.serveMessages(s, conn)
		return
	}
	w.mu.Lock()
	s.dial.dial = false
	w.mu.Unlock()
	w.serveFiles(s, conn)
}

func (w *World) serveMessages(s *stream, conn net.Conn) {
	c := Conn{Gateway: s.gateway, w: w, stream: s}
	for {
		conn.SetReadDeadline(time.Now().Add(4 * w.Net.Period))
		switch message, err := wire.ToGateway().Read(conn); {
		case err != nil:
			return
		case w.Mode(s.gateway) != Up:
		case len(message) == wire.GreetingSize:
			c.handleGreeting(message)
		default:
			c.handleRequest(message)
		}
	}
}

// certificate returns a gateway's certificate. It is reused, because the lengths of
// certificates vary, and tests compare the traffic of clients byte for byte.
func (w *World) certificate(gateway int) tls.Certificate {
	const lifetime = 24 * time.Hour
	w.mu.Lock()
	defer w.mu.Unlock()
	if known, ok := w.certificates[gateway]; ok && time.Until(known.Leaf.NotAfter) > lifetime/2 {
		return known
	}

	id := netconf.ID{Position: 1, Role: netconf.Gateway, Index: gateway}
	w.certificates[gateway] = must(netconftest.Issue(w.founders.Authorities[0], id, time.Now().Add(w.CertificatesAhead), lifetime))
	return w.certificates[gateway]
}

// RenewCertificates replaces the gateways' certificates at once, with ones that are so far ahead.
func (w *World) RenewCertificates(ahead time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.CertificatesAhead = ahead
	clear(w.certificates)
}

// Connections counts the connections that are open.
func (w *World) Connections() (count int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range w.streams {
		if c.ctx.Err() == nil {
			count++
		}
	}
	return count
}

// A socket is a client's end of the in-memory datagrams.
type socket struct {
	w      *World
	inbox  chan []byte
	closed chan struct{}
	close  func()
}

// Listen can be used in place of session.ListenUDP. Each socket has its own address.
func (w *World) Listen() (session.Socket, error) {
	s := &socket{w: w, inbox: make(chan []byte, 256), closed: make(chan struct{})}
	s.close = sync.OnceFunc(func() { close(s.closed) })
	return s, nil
}

func (s *socket) Send(address string, datagram []byte) {
	s.w.carry(true, func() {
		if s.w.ctx.Err() == nil {
			s.w.start(func() { s.arrive(s.w.gatewayAt(address), slices.Clone(datagram)) })
		}
	})
}

func (w *World) carry(toGateway bool, deliver func()) {
	if w.Carry == nil {
		deliver()
	} else {
		w.Carry(toGateway, deliver)
	}
}

// arrive is a gateway's handling of one of this socket's datagrams.
func (s *socket) arrive(gateway int, datagram []byte) {
	c := Conn{Gateway: gateway, Datagram: true, w: s.w, socket: s}
	switch {
	case gateway < 0 || s.w.Mode(gateway) != Up:
	case len(datagram) == wire.KeyQuerySize:
		c.handleKeyQuery(datagram)
	case len(datagram) == wire.HelloSize:
		c.handleHello((*wire.Hello)(datagram))
	default:
		c.handleRequest(wire.Unpad(datagram, netip.IPv4Unspecified())) // it panics if the datagram has not paid
	}
}

func (s *socket) deliver(datagram []byte) {
	select {
	case s.inbox <- datagram:
	default:
	}
}

func (s *socket) Receive(buffer []byte) (int, error) {
	select {
	case datagram := <-s.inbox:
		return copy(buffer, datagram), nil
	case <-s.closed:
		return 0, net.ErrClosed
	}
}

func (s *socket) Close() error {
	s.close()
	return nil
}
