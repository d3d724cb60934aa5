package gatewaytest

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A Conn is a gateway's way back to a client: the answer to one sealed request, or else the
// connection itself.
type Conn struct {
	Gateway  int
	Datagram bool
	Hedged   bool   // the request was a datagram that pays only for an Outcome
	Close    func() // does nothing for a datagram

	w      *World
	ctx    context.Context
	stream *stream // nil for a datagram
	socket *socket // nil on a connection

	ticket  ticket.Contents
	request *ticket.RequestID // nil if frames are not to be sealed
}

// A stream is the sending side of a connection.
type stream struct {
	out     chan []byte
	edition int // the last one sent
}

// Serial identifies a running client from one handshake to the next.
func (c *Conn) Serial() ticket.Serial { return c.ticket.Serial }

// Send sends frames, together. A gateway that is not up sends none.
func (c *Conn) Send(frames ...wire.Frame) {
	var data []byte
	for _, f := range frames {
		data = wire.Append(data, f)
	}
	if len(data) == 0 || c.w.Mode(c.Gateway) != Up {
		return
	}
	if c.request == nil {
		c.stream.out <- data
		return
	}

	response := ticket.AppendResponse(nil, &c.ticket.Key, c.Gateway, *c.request, data)
	if c.Datagram {
		c.w.carry(false, func() { c.socket.deliver(response) })
	} else {
		c.stream.out <- wire.Append(nil, wire.Sealed(response))
	}
}

// handleSealed handles a request that arrived on c, and reports whether its ticket was good.
func (c Conn) handleSealed(request []byte) bool {
	contents, err := c.w.sealingKey().Open(must(ticket.TicketOf(request)))
	if err != nil {
		return false
	}
	id, padded := must2(ticket.OpenRequest(request, &contents.Key, c.Gateway))
	if c.Datagram && len(request) < must(wire.ParseRequest(padded)).Kind.MinDatagram() {
		panic("a datagram is too short")
	}

	c.Hedged = c.Datagram && len(request) < wire.ClaimDatagram
	c.ticket = contents
	c.request = &id
	f, _ := must2(wire.Parse(padded))
	c.handle(f)
	return true
}

func (w *World) gatewayAt(address string) int {
	return slices.IndexFunc(w.Net.Newest().Positions[0].Gateways, func(n netconf.Node) bool { return n.Address == address })
}

// Dial can be used in place of net.Dialer's DialContext.
func (w *World) Dial(_ context.Context, _, address string) (net.Conn, error) {
	g := w.gatewayAt(address)
	w.record(Event{Gateway: g})
	if g < 0 || w.Mode(g) == Down || w.ctx.Err() != nil {
		return nil, errors.New("connection refused")
	}

	near, far := net.Pipe()
	c := &Conn{Gateway: g, w: w, stream: &stream{out: make(chan []byte, 4096)}}
	c.ctx, c.Close = context.WithCancel(w.ctx)
	context.AfterFunc(c.ctx, func() { far.Close() })
	if w.Mode(g) != Paused {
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
			case data := <-c.stream.out:
				conn.Write(data)
			case <-c.ctx.Done():
				return
			}
		}
	})

	open := c.w.Net.RoundAt(time.Now())
	rand.Read(c.ticket.Serial[:])
	c.ticket.Handshake = open
	c.Send(c.newTicket(open))
	if c.w.Greet == nil || !c.w.Greet(c) {
		c.Send(c.w.announcements(open, open+1)...)
	}

	for {
		conn.SetReadDeadline(time.Now().Add(4 * Period))
		f, _ := wire.Read(conn)
		switch f := f.(type) {
		case wire.Fetch:
			c.handle(f)
		case wire.Sealed:
			if !c.handleSealed(f) {
				return
			}
		default:
			return
		}
	}
}

// sendEdition sends the newest edition on a connection, once.
func (c *Conn) sendEdition() {
	if e := c.w.Net.Newest(); !c.Datagram && !c.w.WithholdEditions && len(e.Earlier) > 0 && e.Edition > c.stream.edition {
		c.stream.edition = e.Edition
		c.stream.out <- must(wire.Pack(uint64(e.Edition), c.w.Net.Text()))
	}
}

// EraseTicketKey makes every existing ticket invalid, so that its datagrams are ignored and its
// connections are closed.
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
	if gateway >= 0 {
		Conn{Gateway: gateway, Datagram: true, Close: func() {}, w: s.w, ctx: s.w.ctx, socket: s}.handleSealed(datagram)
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
