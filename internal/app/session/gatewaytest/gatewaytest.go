// Package gatewaytest scripts gateways for the tests of clients. Connections
// are in memory, with real TLS, so everything can run under testing/synctest.
// Unscripted, the gateways are healthy, and the chain behind them opens real
// onions and swaps their bodies.
package gatewaytest

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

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
	Down        // refuses connections
	Paused      // completes TCP, and then does nothing
)

// An Event is a frame that a gateway read, or, with no frame, a dial.
type Event struct {
	At      time.Time
	Gateway int
	Frame   wire.Frame
}

// A World is a network's gateways and the chain behind them. Round 1 opens when
// it is made. Set the hooks before any client connects.
type World struct {
	Net *netconf.Network

	// Greet, if it returns true, replaces the first announcements.
	Greet func(*Conn) bool
	// Script sees each frame first. If it returns true, that is all that happens.
	Script func(*Conn, wire.Frame) bool
	// Takes says how long after its deadline a round ends, and whether it aborts.
	Takes func(round uint64) (latency time.Duration, aborts bool)

	ctx      context.Context
	tasks    sync.WaitGroup
	founders *netconftest.Founders
	key      onion.PrivateKey // of every position, in every round
	public   onion.PublicKey

	mu      sync.Mutex
	modes   map[int]Mode
	signers map[string]ed25519.PrivateKey // by public key
	conns   []*Conn
	events  []Event
	intake  map[uint64]map[onion.ID]peeled
}

// Describe returns an unsigned description with each gateway on its own host.
func Describe(gateways int, genesis time.Time) netconf.Description {
	d := netconf.Description{Name: "test", Genesis: genesis, Period: Period, Noise: 3000, Capacity: 1000}
	for range onion.Positions {
		nodes := slices.Repeat([]netconf.Node{{Address: "node:1", Ledger: "node:2"}}, netconf.Replicas)
		d.Positions = append(d.Positions, netconf.Position{Shards: 2, Replicas: nodes, Workers: slices.Repeat([]netconf.Node{{Address: "node:3"}}, 3)})
	}
	for g := range gateways {
		d.Positions[0].Gateways = append(d.Positions[0].Gateways, netconf.Node{Address: fmt.Sprintf("gateway%d:443", g)})
	}
	return d
}

// New makes a world that lasts as long as the test.
func New(t *testing.T, gateways int) *World {
	w := &World{ctx: t.Context(), modes: map[int]Mode{}, signers: map[string]ed25519.PrivateKey{}, intake: map[uint64]map[onion.ID]peeled{}}
	w.Net, w.founders = must2(netconftest.Fresh(Describe(gateways, time.Now()), time.Now()))
	for _, key := range w.founders.SigningKeys {
		w.signers[string(key[ed25519.SeedSize:])] = key
	}
	w.Takes = func(uint64) (time.Duration, bool) { return Latency, false }
	rand.Read(w.key[:])
	w.public = w.key.Public()
	t.Cleanup(w.tasks.Wait)
	return w
}

// Announce signs a round's keys.
func (w *World) Announce(round uint64) (a wire.Announce) {
	a.Keys = onion.KeySet{Network: w.Net.ID, Round: round}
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

// Publish signs the next edition, and sends it on every connection. Clients that
// are to learn of it that way need a Network of their own.
func (w *World) Publish(from uint64, change func(*netconf.Description)) {
	d := w.Net.Newest().Next(from, time.Now())
	change(&d)
	must(w.Net.Adopt(must(netconftest.Sign(d, w.founders).Marshal())))
	w.mu.Lock()
	conns := slices.Clone(w.conns)
	w.mu.Unlock()
	for _, c := range conns {
		c.describe()
	}
}

func (c *Conn) describe() {
	if e := c.w.Net.Newest(); len(e.Earlier) > 0 && c.ctx.Err() == nil {
		c.out <- must(wire.Pack(uint64(e.Edition), c.w.Net.Text()))
	}
}

// Set changes a gateway's health. Down also closes its connections.
func (w *World) Set(gateway int, m Mode) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.modes[gateway] = m
	for _, c := range w.conns {
		if c.Gateway == gateway && m == Down {
			c.Close()
		}
	}
}

func (w *World) mode(gateway int) Mode {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.modes[gateway]
}

func (w *World) record(gateway int, f wire.Frame) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.events = append(w.events, Event{time.Now(), gateway, f})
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

// Dial stands in for net.Dialer's DialContext.
func (w *World) Dial(_ context.Context, _, address string) (net.Conn, error) {
	g := slices.IndexFunc(w.Net.Newest().Positions[0].Gateways, func(n netconf.Node) bool { return n.Address == address })
	if w.record(g, nil); g < 0 || w.mode(g) == Down || w.ctx.Err() != nil {
		return nil, errors.New("connection refused")
	}
	near, far := net.Pipe()
	cert := must(netconftest.Issue(w.founders.Authorities[0], netconf.ID{Position: 1, Role: netconf.Gateway, Index: g}, time.Now(), 24*time.Hour))
	c := &Conn{Gateway: g, w: w, out: make(chan []byte, 4096)}
	c.ctx, c.Close = context.WithCancel(w.ctx)
	context.AfterFunc(c.ctx, func() { far.Close() })
	if w.mode(g) != Paused {
		config := &tls.Config{Certificates: []tls.Certificate{cert}, NextProtos: []string{wire.ALPN}, SessionTicketsDisabled: true}
		w.tasks.Go(func() { c.serve(tls.Server(far, config)) })
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.conns = append(w.conns, c)
	return near, nil
}

// A Conn is a gateway's end of a connection.
type Conn struct {
	Gateway int
	Close   func()

	w   *World
	ctx context.Context
	out chan []byte
}

// Send queues frames. A paused gateway sends none.
func (c *Conn) Send(frames ...wire.Frame) {
	for _, f := range frames {
		if c.w.mode(c.Gateway) == Up {
			c.out <- wire.Append(nil, f)
		}
	}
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
	c.describe()
	if open := c.w.Net.RoundAt(time.Now()); c.w.Greet == nil || !c.w.Greet(c) {
		c.Send(c.w.Announce(open), c.w.Announce(open+1))
	}
	for {
		conn.SetReadDeadline(time.Now().Add(4 * Period))
		f, err := wire.Read(conn)
		if err != nil {
			return
		}
		if c.w.mode(c.Gateway) == Up {
			if c.w.record(c.Gateway, f); c.w.Script == nil || !c.w.Script(c, f) {
				c.answer(f)
			}
		}
	}
}

func (c *Conn) answer(f wire.Frame) {
	switch f := f.(type) {
	case wire.Fetch:
		c.w.tasks.Go(func() { c.sendBoard(f.Round) })
	case wire.Claim:
		c.Owe(f.Round, f.ID)
	case wire.Upload:
		open := c.w.Net.RoundAt(time.Now())
		if f.Round < open {
			c.Send(wire.Refused{Round: f.Round, Reason: wire.Late, Open: open})
		} else if f.Round > open {
			c.Send(wire.Refused{Round: f.Round, Reason: wire.Early, Open: open})
		} else {
			c.w.Take(f)
			c.Send(wire.Accepted{Round: f.Round})
			c.Owe(f.Round, f.Onion.ID())
		}
	}
}

// Owe sends an onion's outcome when the round ends, and Waiting until then.
func (c *Conn) Owe(round uint64, id onion.ID) {
	latency, aborts := c.w.Takes(round)
	end, overdue := c.w.Net.Deadline(round).Add(latency), c.w.Net.Overdue(round)
	c.w.tasks.Go(func() {
		for ; overdue.Before(end); overdue = overdue.Add(Period / 10) {
			if time.Until(overdue) >= 0 && c.sleepUntil(overdue) {
				c.Send(wire.Waiting{Round: round, State: wire.Slow})
			}
		}
		if c.sleepUntil(end) {
			out := wire.Outcome{Round: round, Status: wire.Aborted}
			if !aborts {
				out = c.w.Outcome(round, id)
			}
			open := c.w.Net.RoundAt(time.Now())
			c.Send(out, c.w.Announce(open), c.w.Announce(open+1))
		}
	})
}

// sendBoard sends a round's knocks when it ends, all on the first page.
func (c *Conn) sendBoard(round uint64) {
	latency, aborts := c.w.Takes(round)
	if !c.sleepUntil(c.w.Net.Deadline(round).Add(latency)) {
		return
	} else if aborts {
		c.Send(wire.Leaf{Round: round, Status: wire.Aborted})
		return
	}
	boxes := c.w.Board(round)
	c.out <- append(wire.Append(nil, wire.Leaf{Round: round, Status: wire.Replied, Boxes: uint16(len(boxes) / onion.BoxSize)}), boxes...)
	for range board.Pages(c.w.Net.At(round)) - 1 {
		c.Send(wire.Leaf{Round: round, Status: wire.Replied})
	}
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
