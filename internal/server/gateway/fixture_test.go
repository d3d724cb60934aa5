package gateway_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

const (
	period     = 30 * time.Second
	commitTime = 2 * time.Second        // after the deadline
	syncTime   = 500 * time.Millisecond // for how long before the commit the workers have the replies
)

// A fixture is real gateways, on a fake clock, in front of a scripted position 1 in
// which every round commits.
type fixture struct {
	*testing.T
	net      *netconf.Network
	founders *nt.Founders
	ctx      context.Context
	tasks    sync.WaitGroup
	slower   time.Duration // added to commitTime; set it before a gateway starts

	mu      sync.Mutex
	onions  map[uint64][]onion.ID // by round
	keys    []record.TicketKey
	aborts  bool   // every round aborts instead
	leftOut uint32 // as last reported
	sought  int    // counts the IDs that the workers have looked up
	// override may answer a call in place of the position. It runs without the lock.
	override func(endpoint string, round uint64) (answer []byte, handled bool)
}

func withFixture(t *testing.T, gateways, capacity int, test func(*fixture)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		f := &fixture{T: t, ctx: ctx, onions: map[uint64][]onion.ID{}}
		f.net, f.founders = nt.Found(func(d *netconf.Configuration) {
			d.Period = period
			d.Capacity = capacity
			d.Positions[0].Gateways = nil
			for k := range gateways {
				d.Positions[0].Gateways = append(d.Positions[0].Gateways, netconf.Node{Address: "gateway" + strconv.Itoa(k) + ".example.org:443"})
			}
		})
		f.keys = []record.TicketKey{{ID: ticket.KeyID{1}, Secret: [32]byte{1}, Round: 1}}
		defer func() {
			stop()
			f.tasks.Wait()
			time.Sleep(time.Minute) // hedged calls that lost are still finishing
		}()
		test(f)
	})
}

func (f *fixture) change(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

// sleepUntil takes a time from a round's deadline.
func (f *fixture) sleepUntil(round uint64, offset time.Duration) {
	time.Sleep(time.Until(f.net.Deadline(round).Add(offset)))
}

// answer plays the replicas and the workers. An onion's reply begins with its ID.
func (f *fixture) answer(ctx context.Context, at string, body []byte) []byte {
	endpoint := rpctest.Endpoint(at)
	round, _ := strconv.ParseUint(path.Base(at), 10, 64)
	if parts := strings.Split(at, "/"); len(parts) > 2 {
		round, _ = strconv.ParseUint(parts[2], 10, 64)
	}
	var override func(string, uint64) ([]byte, bool)
	f.change(func() { override = f.override })
	if override != nil {
		if answer, handled := override(endpoint, round); handled {
			return answer
		}
	}
	commit := f.net.Deadline(round).Add(commitTime + f.slower)
	logged := map[string]time.Time{"intake": f.net.Assign(round), "prefetch": commit.Add(-syncTime), "outcome": commit, "summary": commit}
	for time.Now().Before(logged[endpoint]) {
		httptrace.ContextClientTrace(ctx).Got1xxResponse(http.StatusProcessing, nil) // a heartbeat
		if !sleep.For(ctx, min(time.Until(logged[endpoint]), 400*time.Millisecond)) {
			return nil
		}
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	switch endpoint {
	case "echo":
		return []byte{}
	case "poll":
		return rpctest.Poll(f.keys...)
	case "announcement":
		return record.Announcement.Encode(netconf.Announcement{Keys: onion.KeySet{Round: round}})
	case "intake":
		zeroKey := bytes.NewReader(make([]byte, len(record.ShardKey{})))
		return record.Intake.Encode(nt.Must(record.NewAssignment(nt.Zoned("..", 2), []record.IntakeReplica{{Worker: 0}, {Worker: 1}}, zeroKey)))
	case "append":
		for o := range slices.Chunk(body, onion.Size) {
			f.onions[round] = append(f.onions[round], (*onion.Onion)(o).ID())
		}
		return make([]byte, 4)
	case "leftout":
		f.leftOut = binary.BigEndian.Uint32(body)
		return []byte{}
	case "outcome":
		if f.aborts {
			return record.Outcome.Encode(record.Ended{})
		}
		page := sha256.Sum256(make([]byte, onion.BoxSize))
		return record.Outcome.Encode(record.Ended{Committed: true, ReplyReplicas: [][2]int{{0, 1}, {1, 0}}, PageDigests: bytes.Repeat(page[:], 2)})
	case "summary":
		if f.aborts {
			return f.summary(round)
		}
		return f.summary(round, make([]byte, onion.BoxSize), make([]byte, onion.BoxSize))
	case "leaf":
		return make([]byte, onion.BoxSize)
	case "lookup", "prefetch":
		var answers []byte
		for id := range slices.Chunk(body, len(onion.ID{})) {
			f.sought++
			answer := make([]byte, 1+onion.ReplySize)
			if slices.Contains(f.onions[round], onion.ID(id)) {
				answer[0] = 1
				copy(answer[1:], id)
			}
			answers = append(answers, answer...)
		}
		return answers
	}
	return nil
}

func (f *fixture) summary(round uint64, pages ...[]byte) []byte {
	return board.Sign(f.founders.SigningKeys[0], f.net, round, board.Entries(pages...)).Encode()
}

func (f *fixture) inRound(round uint64) (n int) {
	f.change(func() { n = len(f.onions[round]) })
	return n
}

// A server is one running gateway, with its listener and its socket.
type server struct {
	*fixture
	index int
	kill  context.CancelFunc
	conns chan net.Conn
	in    chan gateway.Datagram

	outMu sync.Mutex
	out   map[netip.AddrPort][][]byte
}

// start returns once the gateway has heard from the replicas.
func (f *fixture) start(index int, configure ...func(*gateway.Config)) *server {
	ctx, kill := context.WithCancel(f.ctx)
	s := &server{
		fixture: f, index: index, kill: kill,
		conns: make(chan net.Conn, 100), in: make(chan gateway.Datagram, 10_000), out: map[netip.AddrPort][][]byte{},
	}
	peers := rpctest.Peers(func(ctx context.Context, _ netconf.ID, at string, body []byte) []byte {
		return f.answer(ctx, at, body)
	})
	cfg := gateway.Config{
		Net: f.net, Relay: relay.New(f.net, rpc.NewClient(peers)), Self: netconf.ID{Position: 1, Role: netconf.Gateway, Index: index},
		Sockets: []gateway.Socket{socket{s}}, MaxConns: 100, Handshakes: 10, Log: slog.New(slog.DiscardHandler),
	}
	for _, change := range configure {
		change(&cfg)
	}
	f.tasks.Go(func() { gateway.Serve(ctx, cfg, listener{server: s}) })
	time.Sleep(100 * time.Millisecond)
	return s
}

type listener struct {
	net.Listener
	server *server
}

func (l listener) Close() error { close(l.server.conns); return nil }

func (l listener) Accept() (net.Conn, error) {
	if c, ok := <-l.server.conns; ok {
		return c, nil
	}
	return nil, net.ErrClosed
}

type socket struct{ *server }

func (s socket) Close() error { close(s.in); return nil }

func (s socket) ReadBatch(datagrams []gateway.Datagram) (n int, err error) {
	for n == 0 || (n < len(datagrams) && len(s.in) > 0) {
		d, ok := <-s.in
		if !ok {
			return n, net.ErrClosed
		}
		buffer := datagrams[n].Data[:cap(datagrams[n].Data)]
		d.Data = buffer[:copy(buffer, d.Data)]
		datagrams[n] = d
		n++
	}
	return n, nil
}

func (s socket) WriteBatch(datagrams []gateway.Datagram) {
	s.outMu.Lock()
	defer s.outMu.Unlock()
	for _, d := range datagrams {
		s.out[d.Peer] = append(s.out[d.Peer], bytes.Clone(d.Data))
	}
}

// sentTo takes the datagrams that have been sent to an address.
func (s *server) sentTo(address netip.AddrPort) [][]byte {
	s.outMu.Lock()
	defer s.outMu.Unlock()
	defer delete(s.out, address)
	return s.out[address]
}

// addressOf gives each number an address in another /24.
func addressOf(number int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(number >> 8), byte(number), 1}), 1000)
}

type addressedConn struct {
	net.Conn
	remote netip.AddrPort
}

func (c addressedConn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remote) }

// dial opens a connection from the address with the given number, and reads nothing.
func (s *server) dial(number int) net.Conn {
	near, far := net.Pipe()
	s.conns <- addressedConn{far, addressOf(number)}
	context.AfterFunc(s.ctx, func() { near.Close() })
	return near
}

// A connection is a client that sends its requests over a stream.
type connection struct {
	*client
	net.Conn
	server *server
	in     *bufio.Reader
	unread []wire.Frame
}

// connectFrom opens a connection, and reads as far as the greeting's ticket.
func (s *server) connectFrom(number int) *connection {
	conn := s.dial(number)
	c := &connection{Conn: conn, server: s, in: bufio.NewReader(conn)}
	c.client = &client{address: addressOf(number), keys: map[ticket.RequestID]ticket.ClientKey{}}
	for c.ticket == (wire.Ticket{}) {
		f, err := wire.Read(c.in)
		if err != nil {
			s.Fatal(err)
		}
		c.ticket, _ = f.(wire.Ticket)
		c.unread = append(c.unread, f)
	}
	return c
}

// connect opens a connection, and sends requests on it.
func (s *server) connect(frames ...wire.Frame) *connection {
	c := s.connectFrom(0)
	c.request(frames...)
	return c
}

// request writes in the background.
func (c *connection) request(frames ...wire.Frame) {
	var stream []byte
	for _, f := range frames {
		stream = wire.Append(stream, wire.Sealed(c.sealPadded(c.server, f, 0)))
	}
	if len(stream) > 0 {
		c.server.tasks.Go(func() { c.Write(stream) })
	}
}

// next returns the next frame, from inside a response or not.
func (c *connection) next() (wire.Frame, error) {
	for len(c.unread) == 0 {
		f, err := wire.Read(c.in)
		sealed, ok := f.(wire.Sealed)
		if !ok {
			return f, err
		}
		c.unread = c.open(c.server, sealed)
	}
	f := c.unread[0]
	c.unread = c.unread[1:]
	return f, nil
}

// listen returns the frames that arrive on a connection within a time.
func listen(c *connection, d time.Duration) (frames []wire.Frame) {
	c.SetReadDeadline(time.Now().Add(d))
	for {
		f, err := c.next()
		if err != nil {
			return frames
		}
		frames = append(frames, f)
	}
}

// all picks out the frames of one type.
func all[F wire.Frame](frames []wire.Frame) (found []F) {
	for _, f := range frames {
		if f, ok := f.(F); ok {
			found = append(found, f)
		}
	}
	return found
}

// A client sends datagrams by hand, and always takes up the newest ticket.
type client struct {
	address netip.AddrPort
	ticket  wire.Ticket
	keys    map[ticket.RequestID]ticket.ClientKey
}

// newClient gets a ticket on a connection from the address with the given number.
func (s *server) newClient(number int) *client {
	c := s.connectFrom(number)
	c.Close()
	return c.client
}

// newClients returns clients that are spread over some prefixes, numbered from first.
func (s *server) newClients(n, first, prefixes int) (clients []*client) {
	for k := range n {
		c := s.newClient(first + k%prefixes)
		c.address = netip.AddrPortFrom(c.address.Addr(), uint16(2000+k))
		clients = append(clients, c)
	}
	return clients
}

// seal pads a request as an ordinary one of its kind.
func (c *client) seal(s *server, f wire.Frame) []byte {
	switch f.(type) {
	case wire.Claim:
		return c.sealPadded(s, f, wire.ClaimDatagram)
	case wire.Poll:
		return c.sealPadded(s, f, wire.PollDatagram)
	default:
		return c.sealPadded(s, f, wire.UploadDatagram)
	}
}

func (c *client) sealPadded(s *server, f wire.Frame, size int) []byte {
	var id ticket.RequestID
	rand.Read(id[:])
	c.keys[id] = c.ticket.Key
	return ticket.AppendRequest(nil, &c.ticket.Ticket, &c.ticket.Key, s.index, id, wire.Append(nil, f), size)
}

// hedge sends a hedged Claim.
func (c *client) hedge(s *server, u wire.Upload) {
	s.in <- gateway.Datagram{Peer: c.address, Data: c.sealPadded(s, claimOf(u), wire.HedgeDatagram)}
}

func (c *client) send(s *server, f wire.Frame) {
	s.in <- gateway.Datagram{Peer: c.address, Data: c.seal(s, f)}
}

// receive takes the frames that have been sent to the client.
func (c *client) receive(s *server) (frames []wire.Frame) {
	for _, datagram := range s.sentTo(c.address) {
		frames = append(frames, c.open(s, datagram)...)
	}
	return frames
}

func (c *client) open(s *server, response []byte) (frames []wire.Frame) {
	key := c.keys[nt.Must(ticket.RequestIDOf(response))]
	for rest := nt.Must(ticket.OpenResponse(response, &key, s.index)); len(rest) > 0; {
		f, after, err := wire.Parse(rest)
		if err != nil {
			s.Fatal(err)
		}
		if newer, ok := f.(wire.Ticket); ok {
			c.ticket = newer
		}
		frames = append(frames, f)
		rest = after
	}
	return frames
}

// ask sends a frame, and returns what comes within a second.
func (c *client) ask(s *server, f wire.Frame) []wire.Frame {
	c.send(s, f)
	time.Sleep(time.Second)
	return c.receive(s)
}

func upload(round uint64) wire.Upload {
	f := wire.Upload{Round: round}
	rand.Read(f.Onion[:])
	return f
}

func claimOf(f wire.Upload) wire.Claim { return wire.Claim{Round: f.Round, ID: f.Onion.ID()} }

// replies counts the right outcomes for an upload, and fails on any other.
func (f *fixture) replies(frames []wire.Frame, u wire.Upload) int {
	f.Helper()
	id := u.Onion.ID()
	outcomes := all[wire.Outcome](frames)
	for _, o := range outcomes {
		if o.Round != u.Round || o.Status != wire.Replied || !bytes.HasPrefix(o.Reply[:], id[:]) {
			f.Errorf("a wrong outcome for round %d: %v", o.Round, o.Status)
		}
	}
	return len(outcomes)
}

// refusal is the reason in the only Refused frame, or zero.
func refusal(frames []wire.Frame) wire.Reason {
	if refusals := all[wire.Refused](frames); len(refusals) == 1 {
		return refusals[0].Reason
	}
	return 0
}
