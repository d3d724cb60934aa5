package gateway_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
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
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/gateway/keyring/keyringtest"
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
	shards   int // in each intake record
	founders *nt.Founders
	ctx      context.Context
	tasks    sync.WaitGroup
	slower   time.Duration // added to commitTime; set it before a gateway starts

	issuer   *ticket.Issuer // of the newest epoch
	lastPort uint16

	mu      sync.Mutex
	onions  map[uint64][]onion.ID // by round
	keys    []api.TicketKey
	aborts  bool   // every round aborts instead
	shed    uint8  // as in api.PollAnswer
	leftOut uint32 // as last reported
	sought  int    // counts the IDs that the workers have looked up
	// override may answer a call in place of the position. It runs without the lock.
	override func(endpoint string, round uint64) (answer []byte, handled bool)
}

func withFixture(t *testing.T, gateways, capacity int, test func(*fixture)) {
	withShards(t, gateways, 2, capacity, test)
}

func withShards(t *testing.T, gateways, shards, capacity int, test func(*fixture)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		f := &fixture{T: t, ctx: ctx, shards: shards, onions: map[uint64][]onion.ID{}}
		f.net, f.founders = nt.Found(func(d *netconf.Configuration) {
			d.Period = period
			d.Capacity = capacity
			d.Positions[0].Shards = shards
			d.Positions[0].Gateways = nil
			for k := range gateways {
				d.Positions[0].Gateways = append(d.Positions[0].Gateways, netconf.Node{Address: "gateway" + strconv.Itoa(k) + ".example.org:443"})
			}
		})
		f.beginEpoch(1)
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

// beginEpoch has the replicas list a new key.
func (f *fixture) beginEpoch(number uint64) {
	key := keyringtest.Key(f.net, f.founders, number, f.net.RoundAt(time.Now()))
	f.issuer = ticket.NewEpoch(number, &key.Secret).Issuer(rand.Reader)
	f.change(func() { f.keys = append(f.keys, key) })
}

// peers is the scripted position.
func (f *fixture) peers() rpctest.Peers {
	return func(ctx context.Context, _ netconf.ID, at string, body []byte) []byte { return f.answer(ctx, at, body) }
}

// through is an option of start. It puts something else in the place of the position.
func through(position http.RoundTripper) func(*gateway.Config) {
	return func(cfg *gateway.Config) { cfg.Relay = relay.New(cfg.Net, cfg.Self, rpc.NewClient(position)) }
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
	var slower time.Duration
	f.change(func() { override, slower = f.override, f.slower })
	if override != nil {
		if answer, handled := override(endpoint, round); handled {
			return answer
		}
	}
	commit := f.net.Deadline(round).Add(commitTime + slower)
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
		return nt.Must(json.Marshal(api.PollAnswer{UnixNano: time.Now().UnixNano(), Healthy: true, Shed: f.shed, TicketKeys: api.EncodeTicketKeys(f.keys...)}))
	case "announcement":
		keys := onion.KeySet{Round: round, Noise: uint32(round)} // the round itself does not travel
		for k := range keys.Offers {
			keys.Offers[k].Shards = 2
		}
		return record.Announcement.Encode(netconf.Announcement{Keys: keys})
	case "intake":
		return record.Intake.Encode(nt.Must(record.NewAssignment(nt.Zoned("..", f.shards), []record.IntakeReplica{{Worker: 0}, {Worker: 1}})))
	case "append":
		log, _ := strconv.Atoi(path.Base(at))
		for o := range slices.Chunk(body, onion.Size) {
			f.onions[round] = append(f.onions[round], (*onion.Onion)(o).ID(uint16(log%f.shards)))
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
	cfg := gateway.Config{
		Net: f.net, Self: netconf.ID{Position: 1, Role: netconf.Gateway, Index: index},
		Sockets: []gateway.Socket{socket{s}}, MaxConns: 100, Handshakes: 10, Log: slog.New(slog.DiscardHandler),
	}
	through(f.peers())(&cfg)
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
