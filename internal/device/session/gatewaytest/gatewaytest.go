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
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/oracle"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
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

// An Event is a frame that a gateway read, or, with no frame, a dial.
type Event struct {
	At       time.Time
	Gateway  int
	Frame    wire.Frame
	Datagram bool
	Hedged   bool
}

// A World is a network's gateways and the chain behind them. Round 1 opens when
// it is made. Set the hooks before any client connects.
type World struct {
	Net *netconf.Network

	// Greet, if it returns true, replaces the announcements that follow the greeting's ticket.
	Greet func(*Conn) bool
	// Announced says whether the gateways have a round's announcement yet.
	Announced func(round uint64) bool
	// Carry, if set, decides the fate of each datagram. It calls deliver any number of times.
	Carry func(toGateway bool, deliver func())
	// Script sees each frame first. If it returns true, that is all that happens.
	Script func(*Conn, wire.Frame) bool
	// Takes says how long after its deadline a round ends, and whether it aborts.
	Takes func(round uint64) (latency time.Duration, aborts bool)
	// WithholdEditions keeps the gateways from sending any edition.
	WithholdEditions bool
	// CertificatesAhead moves the dates of the certificates that are issued from now on.
	CertificatesAhead time.Duration

	ctx      context.Context
	tasks    sync.WaitGroup
	founders *netconftest.Founders
	key      onion.PrivateKey // of every position, in every round
	public   onion.PublicKey

	mu           sync.Mutex
	modes        map[int]Mode
	signers      map[string]ed25519.PrivateKey // by public key
	conns        []*Conn
	certificates map[int]tls.Certificate // by gateway
	sealing      ticket.SealingKey
	owed         map[pendingReply]*Conn // the latest request of each
	events       []Event
	intake       map[uint64]map[onion.ID]peeled
}

// Describe returns an unsigned description with each gateway on its own host.
func Describe(gateways int, genesis time.Time) netconf.Configuration {
	d := netconf.Configuration{Name: "test", Genesis: genesis, Period: Period, Noise: 3000, Capacity: 1000}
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
	w.EraseTicketKey()
	rand.Read(w.key[:])
	w.public = w.key.Public()
	t.Cleanup(w.tasks.Wait)
	return w
}

// Announce signs a round's keys.
func (w *World) Announce(round uint64) (a wire.Announce) {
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
	for _, c := range w.conns {
		if c.Gateway == gateway && m == Down {
			c.Close()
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

func (w *World) record(e Event) {
	e.At = time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.events = append(w.events, e)
}

// Seen lists the events whose frame has type F.
func Seen[F wire.Frame](w *World) []Event {
	return w.filter(func(e Event) bool { _, ok := e.Frame.(F); return ok })
}

// Dials lists the attempts to connect.
func (w *World) Dials() []Event { return w.filter(func(e Event) bool { return e.Frame == nil }) }

func (w *World) filter(keep func(Event) bool) []Event {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(w.events), func(e Event) bool { return !keep(e) })
}

// sendWhenEnded sends a round's knocks when it ends.
func (c *Conn) sendWhenEnded(round uint64) {
	latency, aborts := c.w.Takes(round)
	if !c.sleepUntil(c.w.Net.Deadline(round).Add(latency)) {
		return
	} else if aborts {
		c.SendAbort(round)
		return
	}
	c.SendBoard(round, c.w.Board(round))
}

// SendAbort tells a reader that a round aborted, with position 1's signature.
func (c *Conn) SendAbort(round uint64) { c.sendPages(round, nil) }

// SendBoard sends boxes as a round's board, all on the first page, with position 1's signature.
func (c *Conn) SendBoard(round uint64, boxes []byte) {
	pages := make([][]byte, board.Pages(c.w.Net.At(round)))
	pages[0] = boxes
	c.sendPages(round, pages)
}

func (c *Conn) sendPages(round uint64, pages [][]byte) {
	c.SendBytes(Answer(c.w.Summary(round, pages), pages, wire.Fetch{Round: round}))
}

// Summary has position 1 sign any pages as a round's board.
func (w *World) Summary(round uint64, pages [][]byte) board.Summary {
	w.mu.Lock()
	key := w.signers[string(w.Net.At(round).Positions[0].SigningKey)]
	w.mu.Unlock()
	return board.Sign(key, w.Net, round, board.Entries(pages...))
}

// SendBytes sends anything on a connection. A gateway that is not up sends nothing.
func (c *Conn) SendBytes(data []byte) {
	if c.w.Mode(c.Gateway) == Up {
		c.stream.out <- data
	}
}

// Answer is what a gateway that has a summary and pages sends in answer to a Fetch.
func Answer(s board.Summary, pages [][]byte, f wire.Fetch) (answer []byte) {
	if f.IsFirst() {
		answer = append(wire.Append(nil, wire.Summary{Round: s.Round, Pages: uint16(s.Pages()), Signature: s.Signature}), s.Entries...)
	}

	from := int(f.Box) * onion.BoxSize
	for _, page := range pages[f.Page:] {
		for ; from <= len(page); from += board.LeafSize {
			boxes := page[from:min(from+board.LeafSize, len(page))]
			answer = wire.Append(answer, wire.Leaf{Round: f.Round, Status: wire.Replied, Boxes: uint16(len(boxes) / onion.BoxSize)})
			answer = append(answer, boxes...)
		}
		from = 0
	}
	return answer
}

// Board is a round's knocks so far. There are no fakes among them.
func (w *World) Board(round uint64) (boxes []byte) {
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

func (c *Conn) sleepUntil(t time.Time) bool {
	select {
	case <-time.After(time.Until(t)):
	case <-c.ctx.Done():
	}
	return c.ctx.Err() == nil
}

type peeled struct {
	core onion.Core
	keys onion.ReplyKeys
}

// Take puts an upload in its round.
func (w *World) Take(u wire.Upload) {
	core, keys := w.Peel(u)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.intake[u.Round] == nil {
		w.intake[u.Round] = map[onion.ID]peeled{}
	}
	w.intake[u.Round][u.Onion.ID()] = peeled{core, keys}
}

// Peel opens all three layers, if it can.
func (w *World) Peel(u wire.Upload) (core onion.Core, keys onion.ReplyKeys) {
	route, sealed := must(onion.NewRoute(w.Announce(u.Round).Keys)), u.Onion[:]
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

	reply := partner[:]
	for _, key := range slices.Backward(o.keys[:]) {
		outer := make([]byte, len(reply)+onion.TagSize)
		key.Seal(outer, reply)
		reply = outer
	}
	return wire.Outcome{Round: round, Status: wire.Replied, Reply: onion.Reply(reply)}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func must2[A, B any](a A, b B, err error) (A, B) { return a, must(b, err) }
