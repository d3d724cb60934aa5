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
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// The clients in this file send exactly what a test tells them to. They never retransmit
// or fail over, so they show what a single request gets.

func (b *fixture) gateway(index int) *cluster.Node {
	return b.Node(netconf.ID{Position: 1, Role: netconf.Gateway, Index: index})
}

// An asker seals requests, and opens the responses to the last 256.
type asker struct {
	ticket ticket.Credential
	shard  uint16 // the one that its Welcome named
	count  uint8
	sent   map[uint8]sentRequest // by the first byte of the nonce
	// replyKeys are those of the real onions, by round.
	replyKeys map[uint64]onion.ReplyKeys
}

type sentRequest struct {
	wire.Exchange
	round uint64
}

func newAsker(held ticket.Credential, shard uint16) asker {
	return asker{ticket: held, shard: shard, sent: map[uint8]sentRequest{}, replyKeys: map[uint64]onion.ReplyKeys{}}
}

func (a *asker) seal(gateway int, r wire.Request) []byte {
	sealer := wire.Sealer{Random: rand.Reader}
	x := wire.Exchange{Key: a.ticket.Key, Nonce: sealer.NewNonce(), Gateway: uint16(gateway)}
	a.count++
	x.Nonce[0] = a.count
	a.sent[a.count] = sentRequest{x, r.Round}

	request := sealer.Request(make([]byte, wire.LongSize), &x, &a.ticket.Ticket, &r)
	sealer.Flush()
	return request
}

// A response is an Answer or an Outcome. Round and Status are set for both.
type response struct {
	wire.Outcome
	answer *wire.Answer
}

// open requires that the reply to a real onion opens under its keys. A random onion has none, so any
// Outcome that is no denial counts as its reply.
func (a *asker) open(message []byte) (response, error) {
	request, ok := a.sent[message[0]]
	if !ok {
		return response{}, wire.ErrInvalid
	}
	if len(message) != wire.OutcomeSize {
		answer, err := request.OpenAnswer(message)
		return response{wire.Outcome{Round: request.round, Status: answer.Status}, &answer}, err
	}

	keys, isReal := a.replyKeys[request.round]
	outcome, err := request.OpenOutcome(message, request.round, func(reply *onion.Reply) bool {
		_, genuine := keys.Open(*reply)
		return genuine
	})
	if err != nil && !isReal {
		outcome, err = request.OpenOutcome(message, request.round, func(*onion.Reply) bool { return true })
	}
	return response{Outcome: outcome}, err
}

func (a *asker) randomUpload(round uint64) wire.Request {
	upload := wire.Request{Kind: wire.Upload, Round: round, Shard: a.shard, Onion: new(onion.Onion)}
	rand.Read(upload.Onion[:])
	return upload
}

// realUpload wraps an onion for a random mailbox.
func (a *asker) realUpload(round uint64, route *onion.Route) wire.Request {
	var core onion.Core
	rand.Read(core[:])
	shard := a.shard % uint16(route.Shards())
	o, keys, err := route.Wrap(&core, shard, rand.Reader)
	a.replyKeys[round] = nt.Must(keys, err)
	return wire.Request{Kind: wire.Upload, Round: round, Shard: shard, Onion: &o}
}

// route asks the replicas only once for each round.
func (b *fixture) route(round uint64) *onion.Route {
	route, known := b.routes.Load(round)
	if !known {
		route = nt.Must(onion.NewRoute(b.keysOf(round)))
		b.routes.Store(round, route)
	}
	return route.(*onion.Route)
}

func claimOf(upload wire.Request) wire.Request {
	return wire.Request{Kind: wire.Claim, Round: upload.Round, Shard: upload.Shard, ID: upload.Onion.ID(upload.Shard)}
}

// A raw is a TLS client that can send arbitrary bytes.
type raw struct {
	net.Conn
	asker
	b       *fixture
	gateway int
}

// connect makes a handshake, and gets a ticket.
func (b *fixture) connect(gateway int, dialer *net.Dialer) (*raw, error) {
	conn, err := session.TLS(b.Net, dialer.DialContext)(b.t.Context(), gateway)
	if err != nil {
		return nil, err
	}
	conn.SetDeadline(time.Now().Add(3 * time.Minute))
	b.t.Cleanup(func() { conn.Close() })

	conn.Write(wire.AppendFramed(nil, wire.Greeting(b.Net.RoundAt(time.Now()))))
	message, err := wire.ToClient().Read(conn)
	if err != nil {
		return nil, fmt.Errorf("read the Welcome: %w", err)
	}
	welcome, err := wire.ParsePlainWelcome(message)
	return &raw{Conn: conn, asker: newAsker(welcome.Credential, welcome.Shard), b: b, gateway: gateway}, err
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

// frame returns the bytes that carry a request.
func (r *raw) frame(request wire.Request) []byte {
	return wire.AppendFramed(nil, r.seal(r.gateway, request))
}

func (r *raw) send(request wire.Request) *raw {
	r.Write(r.frame(request))
	return r
}

func (r *raw) next() (response, error) {
	message, err := wire.ToClient().Read(r)
	if err != nil {
		return response{}, err
	}
	return r.open(message)
}

// expect requires a status of the next response. Pending counts only if it is what is expected.
func (r *raw) expect(want wire.Status) wire.Outcome {
	r.b.t.Helper()
	got, err := r.next()
	for err == nil && got.Status == wire.Pending && want != wire.Pending {
		got, err = r.next()
	}
	if err != nil || got.Status != want {
		r.b.t.Fatalf("got %v, %v; want %v", got.Status, err, want)
	}
	return got.Outcome
}

// A host is one IP address in a prefix of its own.
type host struct {
	b       *fixture
	address net.IP
	dialer  *net.Dialer
}

// newHost takes an address in the given /24 of 127.64.0.0/16.
func (b *fixture) newHost(prefix int) *host {
	address := net.IPv4(127, 64, byte(prefix), 1)
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: address})
	if err != nil {
		b.t.Skip("this system has only one loopback address:", err)
	}
	conn.Close()
	return &host{b: b, address: address, dialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: address}}}
}

// A datagramClient is one handshake's serial, on a socket of its own. It takes up each new ticket.
type datagramClient struct {
	*net.UDPConn
	host *host

	mu sync.Mutex
	asker
	answered map[uint64]wire.Status
	replies  map[uint64]int // how many Outcomes said "replied"
}

// newClients makes n handshakes from the host's address.
func (h *host) newClients(n int) (clients []*datagramClient) {
	for _, r := range h.b.dialMany(0, n, h.dialer) {
		r.Close()
		clients = append(clients, h.clientWith(r.ticket, r.shard))
	}
	return clients
}

func (h *host) clientWith(held ticket.Credential, shard uint16) *datagramClient {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: h.address})
	h.b.must(err)
	h.b.t.Cleanup(func() { conn.Close() })

	c := &datagramClient{UDPConn: conn, host: h, asker: newAsker(held, shard), answered: map[uint64]wire.Status{}, replies: map[uint64]int{}}
	go func() {
		buffer := make([]byte, wire.MaxDatagram)
		for n, err := conn.Read(buffer); err == nil; n, err = conn.Read(buffer) {
			c.receive(buffer[:n])
		}
	}()
	return c
}

func (c *datagramClient) receive(datagram []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch got, err := c.open(datagram); {
	case err != nil:
	case got.Status == wire.Replied:
		c.replies[got.Round]++
	case got.answer != nil:
		c.answered[got.Round] = got.Status
		if got.Status.BringsTicket() {
			c.ticket = got.answer.Credential
		}
	}
}

// send returns the datagram, so that a test can replay it.
func (c *datagramClient) send(gateway int, request wire.Request) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	to := netip.MustParseAddrPort(c.host.b.gateway(gateway).Address)
	datagram := wire.Pad(c.seal(gateway, request), to.Addr())
	c.WriteToUDPAddrPort(datagram, to)
	return datagram
}

// upload sends a real onion, and returns the request.
func (c *datagramClient) upload(gateway int, round uint64) wire.Request {
	route := c.host.b.route(round)
	c.mu.Lock()
	request := c.realUpload(round, route)
	c.mu.Unlock()

	c.send(gateway, request)
	return request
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
