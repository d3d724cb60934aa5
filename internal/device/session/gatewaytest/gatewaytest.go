// Package gatewaytest provides scripted gateways for the tests of clients. Connections and
// datagrams are in memory, with real TLS and real tickets, so everything can run under
// testing/synctest. Unless a test scripts them, the gateways are healthy, and the servers
// behind them open real onions and swap their bodies.
package gatewaytest

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/lab/oracle"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Period is the length of a round, and Latency how long after its deadline a
// round ends unless scripted otherwise.
const (
	Period  = 30 * time.Second
	Latency = 4 * time.Second
)

// A Mode is the health of one gateway.
type Mode int

// The modes.
const (
	Up     Mode = iota
	Down        // refuses connections, and ignores datagrams
	Paused      // completes TCP, and then does nothing
)

// An Event is a message that a gateway read, a request for a board, or a dial.
type Event struct {
	At      time.Time
	Gateway int
	Message core.Message // zero unless it is a message
	wire.Request
	Datagram bool

	dial, board bool
}

// A World is a network's gateways and the chain behind them. Round 1 opens when
// it is made. Set the hooks before any client connects.
type World struct {
	Net *netconf.Network

	// Greet, if set, may change a Welcome. It is not sent if Greet returns false.
	Greet func(*Conn, *wire.Welcome) bool
	// Amend, if set, may change any Answer, that of a Welcome included.
	Amend func(*Conn, *wire.Answer)
	// Announced says whether the gateways have a round's announcement yet.
	Announced func(round uint64) bool
	// Carry, if set, decides the fate of each datagram. It calls deliver any number of times.
	Carry func(toGateway bool, deliver func())
	// Script sees each request first. If it returns true, that is all that happens.
	Script func(*Conn) bool
	// ScriptBoards does the same for each request for a board.
	ScriptBoards func(*Download) bool
	// Takes says how long after its deadline a round ends, and whether it aborts.
	Takes func(round uint64) (latency time.Duration, aborts bool)
	// DialOther, if set, takes the dials of every address that is not a gateway's.
	DialOther func(ctx context.Context, network, address string) (net.Conn, error)
	// WithholdEditions makes the gateways act as if the network had its first edition.
	WithholdEditions bool
	// Leases, if set, returns the file of leases. By default they have just been renewed.
	Leases func() []byte
	// CertificatesAhead moves the dates of the certificates that are issued from now on.
	CertificatesAhead time.Duration

	ctx      context.Context
	tasks    sync.WaitGroup
	starting sync.Mutex
	stopped  bool
	founders *netconftest.Founders
	key      onion.PrivateKey // of every position, in every round
	public   onion.PublicKey

	mu           sync.Mutex
	modes        map[int]Mode
	signers      map[string]ed25519.PrivateKey // by public key
	streams      []*stream
	certificates map[int]tls.Certificate // by gateway
	epochs       map[uint8]*epoch
	newest       *epoch
	revoked      netconf.RevokedKeys
	owed         map[pendingReply]*Conn // the latest request of each
	events       []*Event
	intake       map[uint64]map[onion.ID]peeled
}

// Describe returns an unsigned description with each gateway on its own host.
func Describe(gateways int, genesis time.Time) netconf.Configuration {
	d := netconf.Configuration{Name: "test", Edition: 1, Genesis: genesis, Period: Period, Noise: 3000, Capacity: 1000}
	for range onion.Positions {
		nodes := slices.Repeat([]netconf.Node{{Address: "node:1", Ledger: "node:2"}}, netconf.MinReplicas)
		d.Positions = append(d.Positions, netconf.Position{Shards: 2, Replicas: nodes, Workers: slices.Repeat([]netconf.Node{{Address: "node:3"}}, 3)})
	}
	for g := range gateways {
		d.Positions[0].Gateways = append(d.Positions[0].Gateways, netconf.Node{Address: fmt.Sprintf("gateway%d:443", g)})
	}
	return d
}

// New makes a world that lasts as long as the test.
func New(t *testing.T, gateways int) *World { return NewWithPeriod(t, gateways, Period) }

// Founders holds the network's root keys, for starting other servers.
func (w *World) Founders() *netconftest.Founders { return w.founders }

// NewWithPeriod is like New, for rounds of another length.
func NewWithPeriod(t *testing.T, gateways int, period time.Duration) *World {
	d := Describe(gateways, time.Now())
	d.Period = period
	return NewDescribed(t, d)
}

// NewDescribed is like New, for a configuration that came from Describe.
func NewDescribed(t *testing.T, d netconf.Configuration) *World {
	w := &World{ctx: t.Context(), modes: map[int]Mode{}, signers: map[string]ed25519.PrivateKey{}, intake: map[uint64]map[onion.ID]peeled{}}
	w.Net, w.founders = must2(netconftest.Fresh(d, time.Now()))
	for _, key := range w.founders.SigningKeys {
		w.signers[string(key[ed25519.SeedSize:])] = key
	}
	w.Takes = func(uint64) (time.Duration, bool) { return Latency, false }
	w.Announced = func(uint64) bool { return true }
	w.owed = map[pendingReply]*Conn{}
	w.certificates = map[int]tls.Certificate{}
	for g := range d.Positions[0].Gateways {
		w.certificate(g)
	}
	w.epochs = map[uint8]*epoch{}
	rand.Read(w.key[:])
	w.public = w.key.Public()
	t.Cleanup(w.stop)
	return w
}

// start runs a task, unless the test has ended. A script's timer may call it at any time.
func (w *World) start(task func()) {
	w.starting.Lock()
	defer w.starting.Unlock()
	if !w.stopped {
		w.tasks.Go(task)
	}
}

func (w *World) stop() {
	w.starting.Lock()
	w.stopped = true
	w.starting.Unlock()
	w.tasks.Wait()
}

// Announce signs a round's keys.
func (w *World) Announce(round uint64) (a netconf.Announcement) {
	a.Keys = onion.KeySet{Network: w.Net.ID, Round: round, Noise: uint32(w.Net.At(round).Noise)}
	for i := range a.Keys.Offers {
		a.Keys.Offers[i] = onion.Offer{Key: w.public, Shards: 2}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, p := range w.Net.At(round).Positions {
		a.Signatures[i] = netconf.SignKeys(w.signers[string(p.SigningKey)], a.Keys)
	}
	return a
}

// NewSigningKey returns the public half of a key that an edition may name.
func (w *World) NewSigningKey() netconf.Bytes {
	public, key := must2(ed25519.GenerateKey(nil))
	w.mu.Lock()
	defer w.mu.Unlock()
	w.signers[string(public)] = key
	return netconf.Bytes(public)
}

// Publish signs the next edition. Clients that are to learn of it from the gateways need a
// Network of their own.
func (w *World) Publish(from uint64, change func(*netconf.Configuration)) {
	d := w.Net.Newest().Next(from, time.Now())
	change(&d)
	must(w.Net.Adopt(must(netconftest.Sign(d, w.founders).Marshal())))
}

// Set changes a gateway's health. Down also closes its connections, and makes it
// forget which outcomes it owes.
func (w *World) Set(gateway int, m Mode) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.modes[gateway] = m
	for _, s := range w.streams {
		if s.gateway == gateway && m == Down {
			s.close()
		}
	}
	for p := range w.owed {
		if p.gateway == gateway && m == Down {
			delete(w.owed, p)
		}
	}
}

// Mode returns a gateway's health.
func (w *World) Mode(gateway int) Mode {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.modes[gateway]
}

func (w *World) record(e Event) *Event {
	e.At = time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.events = append(w.events, &e)
	return &e
}

// Seen lists the messages of one kind.
func (w *World) Seen(m core.Message) []Event {
	return w.filter(func(e *Event) bool { return e.Message == m })
}

// Uploads lists the uploads.
func (w *World) Uploads() []Event { return w.Seen(core.Upload) }

// Claims lists the claims.
func (w *World) Claims() []Event { return w.Seen(core.Claim) }

// Downloads lists the requests for boards.
func (w *World) Downloads() []Event { return w.filter(func(e *Event) bool { return e.board }) }

// Dials lists the attempts to connect, except those that went on to ask for a file.
func (w *World) Dials() []Event { return w.filter(func(e *Event) bool { return e.dial }) }

func (w *World) filter(keep func(*Event) bool) (kept []Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, e := range w.events {
		if keep(e) {
			kept = append(kept, *e)
		}
	}
	return kept
}

// entryKey returns position 1's signing key in a round.
func (w *World) entryKey(round uint64) ed25519.PrivateKey {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.signers[string(w.Net.At(round).Positions[0].SigningKey)]
}

// Summary has position 1 sign any pages as a round's board.
func (w *World) Summary(round uint64, pages [][]byte) board.Summary {
	return board.Sign(w.entryKey(round), w.Net, round, board.Entries(pages...))
}

// Proved returns Aborted or Expired with position 1's signature.
func (w *World) Proved(round uint64, status wire.Status) wire.Outcome {
	o := wire.Outcome{Round: round, Status: status, Proof: w.Summary(round, nil).Signature}
	if status == wire.Expired {
		o.Before = w.Net.RoundAt(time.Now()) + netconf.RecentRounds
		o.Proof = wire.Loss{Round: round, Shard: wire.AllShards, Before: o.Before}.Sign(w.entryKey(round), w.Net)
	}
	return o
}

// Excluded returns NotIncluded for a request's onion, with position 1's signature.
func (w *World) Excluded(r wire.Request) wire.Outcome {
	proof := wire.Exclusion{Round: r.Round, Shard: r.Shard, ID: r.ID}.Sign(w.entryKey(r.Round), w.Net)
	return wire.Outcome{Round: r.Round, Status: wire.NotIncluded, Proof: proof}
}

// Board is a round's knocks so far. There are no fakes among them.
func (w *World) Board(round uint64) (boxes []byte) {
	w.mu.Lock()
	empty := len(w.intake[round]) == 0
	w.mu.Unlock()
	if empty { // a desk that catches up asks for thousands of these
		return nil
	}

	mailbox := must(onion.NewRoute(w.Announce(round).Keys)).Board()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, o := range w.intake[round] {
		if [onion.MailboxSize]byte(o.core[:]) == mailbox {
			boxes = append(boxes, o.core[onion.MailboxSize:]...)
		}
	}
	return boxes
}

func sleepUntil(ctx context.Context, t time.Time) bool {
	select {
	case <-time.After(time.Until(t)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

type peeled struct {
	core onion.Core
	keys onion.ReplyKeys
}

// Take puts an upload in its round.
func (w *World) Take(u wire.Request) {
	core, keys := w.Peel(u)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.intake[u.Round] == nil {
		w.intake[u.Round] = map[onion.ID]peeled{}
	}
	w.intake[u.Round][u.Onion.ID(u.Shard)] = peeled{core, keys}
}

// Peel opens all three layers, if it can.
func (w *World) Peel(u wire.Request) (core onion.Core, keys onion.ReplyKeys) {
	route := must(onion.NewRoute(w.Announce(u.Round).Keys)).To(u.Shard)
	sealed := u.Onion[:]
	for i := range keys {
		inner := make([]byte, onion.SizeAt(i+2))
		keys[i], _ = must(route.Opener(i+1, &w.key)).Open(inner, sealed)
		sealed = inner
	}
	return onion.Core(sealed), keys
}

// Outcome is what a committed round answers.
func (w *World) Outcome(round uint64, id onion.ID) wire.Outcome {
	w.mu.Lock()
	defer w.mu.Unlock()
	o, ok := w.intake[round][id]
	if !ok {
		return wire.Outcome{Round: round, Status: wire.NotIncluded}
	}

	var bodies []onion.Body
	for _, other := range w.intake[round] {
		if slices.Equal(other.core[:onion.MailboxSize], o.core[:onion.MailboxSize]) {
			bodies = append(bodies, onion.Body(other.core[onion.MailboxSize:]))
		}
	}
	partner, _ := oracle.Partner(onion.Body(o.core[onion.MailboxSize:]), bodies)
	return wire.Outcome{Round: round, Status: wire.Replied, Reply: o.keys.Seal(partner)}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func must2[A, B any](a A, b B, err error) (A, B) { return a, must(b, err) }
