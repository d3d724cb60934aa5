package gatewaytest

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/app/session"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A Conn is a gateway's way back to a client: a connection, or the answer to one datagram.
type Conn struct {
	Gateway  int
	Datagram bool
	Close    func() // does nothing for a datagram

	w      *World
	ctx    context.Context
	ticket ticket.Contents

	out     chan []byte // of a connection
	edition int         // the last one sent on it

	socket  *socket // of a datagram
	request ticket.RequestID
}

// Serial identifies a running client, across transports and connections.
func (c *Conn) Serial() ticket.Serial { return c.ticket.Serial }

// Send sends frames, together. A gateway that is not up sends none.
func (c *Conn) Send(frames ...wire.Frame) {
	var data []byte
	for _, f := range frames {
		data = wire.Append(data, f)
	}
	switch {
	case len(data) == 0 || c.w.mode(c.Gateway) != Up:
	case c.Datagram:
		datagram := ticket.AppendResponse(nil, &c.ticket.Key, c.Gateway, c.request, data)
		c.w.carry(false, func() { c.socket.deliver(datagram) })
	default:
		c.out <- data
	}
}

func (w *World) gatewayAt(address string) int {
	return slices.IndexFunc(w.Net.Newest().Positions[0].Gateways, func(n netconf.Node) bool { return n.Address == address })
}

// Dial can be used in place of net.Dialer's DialContext.
func (w *World) Dial(_ context.Context, _, address string) (net.Conn, error) {
	g := w.gatewayAt(address)
	w.record(g, nil, false)
	if g < 0 || w.mode(g) == Down || w.ctx.Err() != nil {
		return nil, errors.New("connection refused")
	}

	near, far := net.Pipe()
	c := &Conn{Gateway: g, w: w, out: make(chan []byte, 4096)}
	c.ctx, c.Close = context.WithCancel(w.ctx)
	context.AfterFunc(c.ctx, func() { far.Close() })
	if w.mode(g) != Paused {
		config := &tls.Config{Certificates: []tls.Certificate{w.certificate(g)}, NextProtos: []string{wire.ALPN}, SessionTicketsDisabled: true}
		w.tasks.Go(func() { c.serve(tls.Server(far, config)) })
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	w.conns = append(w.conns, c)
	return near, nil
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
	w.certificates[gateway] = must(netconftest.Issue(w.founders.Authorities[0], id, time.Now(), lifetime))
	return w.certificates[gateway]
}

// Connections counts the TLS connections that are open.
func (w *World) Connections() (count int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, c := range w.conns {
		if c.ctx.Err() == nil {
			count++
		}
	}
	return count
}

func (c *Conn) serve(conn *tls.Conn) {
	defer c.Close()
	if conn.Handshake() != nil {
		return
	}
	c.w.tasks.Go(func() {
		for {
			select {
			case data := <-c.out:
				conn.Write(data)
			case <-c.ctx.Done():
				return
			}
		}
	})

	rand.Read(c.ticket.Serial[:])
	c.sendEdition()
	if open := c.w.Net.RoundAt(time.Now()); c.w.Greet == nil || !c.w.Greet(c) {
		c.Send(c.w.announcements(open, open+1)...)
	}

	for first := true; ; first = false {
		conn.SetReadDeadline(time.Now().Add(4 * Period))
		f, err := wire.Read(conn)
		if err != nil {
			return
		}
		if shown, ok := f.(wire.Ticket); ok && first {
			c.resume(shown)
		} else {
			c.handle(f)
		}
	}
}

func (c *Conn) resume(shown wire.Ticket) {
	contents, err := c.w.sealingKey().Open(&shown.Ticket)
	if err == nil && contents.Key == shown.Key {
		c.ticket = contents
		c.ticket.Address = ticket.Address{}
	}
}

// sendEdition sends the newest edition on a connection, once.
func (c *Conn) sendEdition() {
	if e := c.w.Net.Newest(); !c.Datagram && len(e.Earlier) > 0 && e.Edition > c.edition {
		c.edition = e.Edition
		c.out <- must(wire.Pack(uint64(e.Edition), c.w.Net.Text()))
	}
}

// EraseTicketKey makes every existing ticket invalid, so that its datagrams are ignored.
func (w *World) EraseTicketKey() {
	w.mu.Lock()
	defer w.mu.Unlock()
	rand.Read(w.sealing.Secret[:])
}

func (w *World) sealingKey() *ticket.SealingKey {
	w.mu.Lock()
	defer w.mu.Unlock()
	return new(w.sealing)
}

// A socket is a client's end of the in-memory datagrams.
type socket struct {
	w       *World
	address ticket.Address
	inbox   chan []byte
	closed  chan struct{}
	close   func()
}

// Listen can be used in place of session.ListenUDP. Each socket has its own address.
func (w *World) Listen() (session.Socket, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sockets++

	s := &socket{w: w, inbox: make(chan []byte, 256), closed: make(chan struct{})}
	s.address = ticket.AddressOf(netip.AddrPortFrom(netip.IPv6Loopback(), w.sockets))
	s.close = sync.OnceFunc(func() { close(s.closed) })
	return s, nil
}

func (s *socket) Send(address string, datagram []byte) {
	s.w.carry(true, func() {
		if s.w.ctx.Err() == nil {
			s.w.tasks.Go(func() { s.arrive(s.w.gatewayAt(address), slices.Clone(datagram)) })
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
	contents, err := s.w.sealingKey().Open(must(ticket.TicketOf(datagram)))
	if err != nil || gateway < 0 {
		return
	}
	id, padded := must2(ticket.OpenRequest(datagram, &contents.Key, gateway))
	f, _ := must2(wire.Parse(padded))

	c := &Conn{Gateway: gateway, Datagram: true, Close: func() {}, w: s.w, ctx: s.w.ctx, ticket: contents, socket: s, request: id}
	c.handle(f)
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
