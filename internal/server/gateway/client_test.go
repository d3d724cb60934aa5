package gateway_test

import (
	"bytes"
	"crypto/rand"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// A client makes requests by hand, and always takes up the newest ticket.
type client struct {
	ticket.Credential
	serial  ticket.Serial
	address netip.AddrPort
	asked   []exchange
}

type exchange struct {
	wire.Exchange
	request wire.Request
}

// newClient has the ticket that a handshake from the address with the given number would have given it.
func (f *fixture) newClient(number int) *client {
	c := &client{serial: ticket.Serial(mathrand.Uint64()), address: addressOf(number)}
	var first [1]ticket.Credential
	f.issuer.Issue(first[:], []ticket.State{{Serial: c.serial, Prefix: ticket.PrefixOf(c.address.Addr()), Handshake: f.net.RoundAt(time.Now())}})
	c.Credential = first[0]
	return c
}

// newClients returns clients that are spread over some prefixes, numbered from first.
func (f *fixture) newClients(n, first, prefixes int) (clients []*client) {
	for k := range n {
		c := f.newClient(first + k%prefixes)
		f.lastPort = 2000 + (f.lastPort+1)%60_000
		c.address = netip.AddrPortFrom(c.address.Addr(), f.lastPort)
		clients = append(clients, c)
	}
	return clients
}

// upload names shard 0.
func upload(round uint64) wire.Request {
	r := wire.Request{Kind: wire.Upload, Round: round, Onion: new(onion.Onion)}
	rand.Read(r.Onion[:])
	return r
}

func inShard(shard uint16, r wire.Request) wire.Request {
	r.Shard = shard
	return r
}

func claimOf(u wire.Request) wire.Request {
	return wire.Request{Kind: wire.Claim, Round: u.Round, Shard: u.Shard, ID: u.Onion.ID(u.Shard)}
}

func keysOf(round uint64) wire.Request { return wire.Request{Kind: wire.Keys, Round: round} }

// message returns a request as it travels on a connection, without its length.
func (c *client) message(s *server, r wire.Request) []byte {
	x := exchange{wire.Exchange{Key: c.Key, Gateway: uint16(s.index)}, r}
	rand.Read(x.Nonce[:])
	c.asked = append(c.asked, x)

	var sealer wire.Sealer
	defer sealer.Flush()
	return sealer.Request(make([]byte, wire.LongDatagram6), &x.Exchange, &c.Ticket, &r)
}

// seal returns a request as a datagram.
func (c *client) seal(s *server, r wire.Request) []byte {
	return wire.Pad(c.message(s, r), c.address.Addr())
}

func (c *client) send(s *server, r wire.Request) {
	s.in <- gateway.Datagram{Peer: c.address, Data: c.seal(s, r)}
}

// receive takes the responses that have been sent to the client.
func (c *client) receive(s *server) (got responses) {
	for _, datagram := range s.sentTo(c.address) {
		got = append(got, c.open(s, datagram))
	}
	return got
}

// ask sends a request, and returns what comes within a second.
func (c *client) ask(s *server, r wire.Request) responses {
	c.send(s, r)
	time.Sleep(time.Second)
	return c.receive(s)
}

// open fails the test unless the message responds to one of the client's requests.
func (c *client) open(s *server, message []byte) response {
	for _, x := range slices.Backward(c.asked) {
		if !x.MayAnswer(message) {
			continue
		}
		if a, err := x.OpenAnswer(message); err == nil && x.request.Kind != wire.Claim {
			if a.Status.BringsTicket() {
				c.Credential = a.Credential
			}
			return response{Status: a.Status, request: x.request, answer: &a}
		}

		if o, err := x.OpenOutcome(message, x.request.Round, scriptedReplies{}.Sealed); err == nil && x.request.Kind != wire.Keys {
			return response{Status: o.Status, request: x.request, outcome: &o}
		}
	}
	s.Errorf("a message of %d bytes responds to no request", len(message))
	return response{}
}

// scriptedReplies stands for a reply's key. The scripted position's replies end with zeros in place of a tag.
type scriptedReplies struct{}

func (scriptedReplies) Sealed(reply *onion.Reply) bool {
	return bytes.HasSuffix(reply[:], make([]byte, 16))
}

// A response is an Answer or an Outcome. It prints as its status.
type response struct {
	wire.Status
	request wire.Request
	answer  *wire.Answer
	outcome *wire.Outcome
}

// keysRound is the round whose keys came, or zero.
func (r response) keysRound() uint64 {
	if r.answer == nil || !r.answer.HasKeys {
		return 0
	}
	return uint64(r.answer.Keys.Announcement([32]byte{}, 0).Keys.Noise)
}

type responses []response

func (got responses) count(status wire.Status) (n int) {
	for _, r := range got {
		if r.Status == status {
			n++
		}
	}
	return n
}

// only returns the status of the only response, or zero.
func (got responses) only() wire.Status {
	if len(got) != 1 {
		return 0
	}
	return got[0].Status
}

// outcomes picks out those that say how a round ended.
func (got responses) outcomes() responses {
	return slices.DeleteFunc(slices.Clone(got), func(r response) bool { return !r.Ends() })
}

// replies counts the right outcomes for an upload, and fails on any other.
func (f *fixture) replies(got responses, u wire.Request) int {
	f.Helper()
	id := u.Onion.ID(u.Shard)
	outcomes := got.outcomes()
	for _, r := range outcomes {
		if r.request.Round != u.Round || r.Status != wire.Replied || !bytes.HasPrefix(r.outcome.Reply[:], id[:]) {
			f.Errorf("a wrong outcome for round %d: %v", r.request.Round, r.Status)
		}
	}
	return len(outcomes)
}

// A connection is a client that sends its requests on a stream.
type connection struct {
	*client
	net.Conn
	server   *server
	written  chan struct{} // closed when its last write has ended
	welcomes []wire.Welcome
	begun    bytes.Buffer // what has come of a frame that a read's deadline has interrupted
}

// connectFrom opens a connection, and greets. It need not wait for the Welcome, since it has a ticket.
func (s *server) connectFrom(number int) *connection {
	c := &connection{client: s.newClient(number), Conn: s.dial(number), server: s}
	c.write(wire.Greeting(s.net.RoundAt(time.Now())))
	return c
}

// connect opens a connection, and sends requests on it.
func (s *server) connect(requests ...wire.Request) *connection {
	c := s.connectFrom(0)
	c.request(requests...)
	return c
}

// write works in the background.
func (c *connection) write(message []byte) {
	earlier := c.written
	written := make(chan struct{})
	c.written = written
	c.server.tasks.Go(func() {
		defer close(written)
		if earlier != nil {
			<-earlier
		}
		c.Write(wire.AppendFramed(nil, message))
	})
}

func (c *connection) request(requests ...wire.Request) {
	for _, r := range requests {
		c.write(c.message(c.server, r))
	}
}

// next returns the next response, and keeps any Welcome that comes first.
func (c *connection) next() (response, error) {
	for {
		message, err := wire.ToClient().Read(io.MultiReader(bytes.NewReader(c.begun.Bytes()), io.TeeReader(c, &c.begun)))
		if err != nil {
			return response{}, err
		}
		c.begun.Reset()

		welcome, err := wire.ParsePlainWelcome(message)
		if err != nil {
			return c.open(c.server, message), nil
		}
		c.welcomes = append(c.welcomes, welcome)
	}
}

// listen returns the responses that arrive on a connection within a time.
func listen(c *connection, d time.Duration) (got responses) {
	c.SetReadDeadline(time.Now().Add(d))
	for {
		r, err := c.next()
		if err != nil {
			return got
		}
		got = append(got, r)
	}
}

// keepReading discards whatever comes, so that the gateway does not close the connection.
func (c *connection) keepReading() *connection {
	c.server.tasks.Go(func() { io.Copy(io.Discard, c) })
	return c
}

// welcomed waits for the Welcome, and takes up its ticket.
func (c *connection) welcomed() *connection {
	c.server.Helper()
	before := len(c.welcomes)
	listen(c, 100*time.Millisecond)
	if len(c.welcomes) == before {
		c.server.Fatal("a Greeting got no Welcome")
	}
	c.Credential = c.welcomes[before].Credential
	return c
}
