//go:build cluster

package e2e

import (
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// The clients in this file send exactly what a test tells them to. They never retransmit
// or fail over, so they show what a single request gets.

func (b *fixture) gateway(index int) *cluster.Node {
	return b.Node(netconf.ID{Position: 1, Role: netconf.Gateway, Index: index})
}

// A raw is a TLS client that can send arbitrary bytes.
type raw struct {
	net.Conn
	b       *fixture
	gateway int
	ticket  wire.Ticket // from the greeting
	unread  []byte      // the rest of the last response
}

// connect makes a handshake, and reads the greeting as far as its Ticket.
func (b *fixture) connect(gateway int, dialer *net.Dialer) (*raw, error) {
	conn, err := session.TLS(b.Net, dialer.DialContext)(b.t.Context(), gateway)
	if err != nil {
		return nil, err
	}
	conn.SetDeadline(time.Now().Add(3 * time.Minute))
	b.t.Cleanup(func() { conn.Close() })

	f, err := wire.Read(conn)
	greeting, ok := f.(wire.Ticket)
	if !ok {
		return nil, fmt.Errorf("the greeting begins with %T: %v", f, err)
	}
	return &raw{Conn: conn, b: b, gateway: gateway, ticket: greeting}, nil
}

func (b *fixture) dial(gateway int) *raw {
	b.t.Helper()
	r, err := b.connect(gateway, new(net.Dialer))
	b.must(err)
	r.SetDeadline(b.Net.Deadline(b.round + 1))
	return r
}

// dialMany makes n connections, several at a time.
func (b *fixture) dialMany(gateway, n int, dialer *net.Dialer) []*raw {
	b.t.Helper()
	all := make([]*raw, n)
	var g errgroup.Group
	g.SetLimit(32)
	for k := range all {
		g.Go(func() (err error) {
			all[k], err = b.connect(gateway, dialer)
			return err
		})
	}
	b.must(g.Wait())
	return all
}

// seal returns the Sealed frame that carries a request.
func (r *raw) seal(f wire.Frame) []byte {
	request := ticket.AppendRequest(nil, &r.ticket.Ticket, &r.ticket.Key, r.gateway, ticket.RequestID{}, wire.Append(nil, f), 0)
	return wire.Append(nil, wire.Sealed(request))
}

func (r *raw) send(f wire.Frame) *raw {
	r.Write(r.seal(f))
	return r
}

// read returns the next frame, whether or not it came in a response.
func (r *raw) read() (f wire.Frame, err error) {
	if len(r.unread) == 0 {
		f, err = wire.Read(r)
		response, ok := f.(wire.Sealed)
		if !ok {
			return f, err
		}
		r.unread, err = ticket.OpenResponse(response, &r.ticket.Key, r.gateway)
		if err != nil {
			return nil, err
		}
	}
	f, r.unread, err = wire.Parse(r.unread)
	return f, err
}

// next returns the next frame that is an answer.
func (r *raw) next() (wire.Frame, error) {
	for {
		switch f, err := r.read(); f.(type) {
		case wire.Announce, wire.Waiting, wire.Ticket:
		default:
			return f, err
		}
	}
}

func expect[T wire.Frame](r *raw) T {
	r.b.t.Helper()
	f, err := r.next()
	got, ok := f.(T)
	if !ok {
		r.b.t.Fatalf("got %T %+v, %v; want %T", f, f, err, got)
	}
	return got
}

func (r *raw) refused(why wire.Reason) {
	r.b.t.Helper()
	if got := expect[wire.Refused](r); got.Reason != why {
		r.b.t.Errorf("refused as %v, want %v", got.Reason, why)
	}
}

// A host is one IP address in a prefix of its own, with a UDP socket that any number of
// clients share.
type host struct {
	*net.UDPConn
	b      *fixture
	dialer *net.Dialer
	sent   sync.Map // from ticket.RequestID to sentRequest
}

type sentRequest struct {
	by      *datagramClient
	key     ticket.ClientKey
	gateway int
}

// newHost takes an address in the given /24 of 127.64.0.0/16.
func (b *fixture) newHost(prefix int) *host {
	address := net.IPv4(127, 64, byte(prefix), 1)
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: address})
	if err != nil {
		b.t.Skip("this system has only one loopback address:", err)
	}
	conn.SetReadBuffer(4 << 20)
	b.t.Cleanup(func() { conn.Close() })

	h := &host{UDPConn: conn, b: b, dialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: address}}}
	go func() {
		buffer := make([]byte, ticket.MaxSize)
		for n, err := conn.Read(buffer); err == nil; n, err = conn.Read(buffer) {
			id, _ := ticket.RequestIDOf(buffer[:n])
			if request, ok := h.sent.Load(id); ok {
				request.(sentRequest).receive(buffer[:n])
			}
		}
	}()
	return h
}

// A datagramClient is one handshake's serial. It takes up each new ticket.
type datagramClient struct {
	host *host

	mu       sync.Mutex
	ticket   wire.Ticket
	tickets  int // how many it has received in datagrams
	accepted map[uint64]bool
	refused  map[uint64]wire.Reason
	replies  map[uint64]int // how many Outcomes said "replied"
}

// newClients makes n handshakes from the host's address.
func (h *host) newClients(n int) (clients []*datagramClient) {
	for _, r := range h.b.dialMany(0, n, h.dialer) {
		r.Close()
		clients = append(clients, h.clientWith(r.ticket))
	}
	return clients
}

func (h *host) clientWith(t wire.Ticket) *datagramClient {
	return &datagramClient{host: h, ticket: t, accepted: map[uint64]bool{}, refused: map[uint64]wire.Reason{}, replies: map[uint64]int{}}
}

func (s sentRequest) receive(datagram []byte) {
	c := s.by
	c.mu.Lock()
	defer c.mu.Unlock()

	rest, err := ticket.OpenResponse(datagram, &s.key, s.gateway)
	for err == nil {
		var f wire.Frame
		f, rest, err = wire.Parse(rest)
		switch f := f.(type) {
		case wire.Ticket:
			c.ticket = f
			c.tickets++
		case wire.Accepted:
			c.accepted[f.Round] = true
		case wire.Refused:
			c.refused[f.Round] = f.Reason
		case wire.Outcome:
			if f.Status == wire.Replied {
				c.replies[f.Round]++
			}
		}
	}
}

// send returns the datagram, so that a test can replay it.
func (c *datagramClient) send(gateway int, f wire.Frame) []byte {
	c.mu.Lock()
	held := c.ticket
	c.mu.Unlock()

	size := wire.PollDatagram
	switch f.(type) {
	case wire.Upload:
		size = wire.UploadDatagram
	case wire.Claim:
		size = wire.ClaimDatagram
	}
	var id ticket.RequestID
	rand.Read(id[:])
	c.host.sent.Store(id, sentRequest{c, held.Key, gateway})

	datagram := ticket.AppendRequest(nil, &held.Ticket, &held.Key, gateway, id, wire.Append(nil, f), size)
	c.host.WriteToUDPAddrPort(datagram, netip.MustParseAddrPort(c.host.b.gateway(gateway).Address))
	return datagram
}

// count returns how many of the clients satisfy a condition.
func count(clients []*datagramClient, holds func(*datagramClient) bool) (n int) {
	for _, c := range clients {
		c.mu.Lock()
		if holds(c) {
			n++
		}
		c.mu.Unlock()
	}
	return n
}

func randomUpload(round uint64) wire.Upload {
	f := wire.Upload{Round: round}
	rand.Read(f.Onion[:])
	return f
}
