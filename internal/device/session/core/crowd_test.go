package core_test

// This file is a discrete-event model of a crowd. The clients are real machines, which send in every round as lines do.
// Their messages are really sealed. TCP and the gateways are reduced to the packets that they send.

import (
	"container/heap"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

const (
	period = gw.Period
	// forever is the latency of a round that never ends.
	forever = 1000 * time.Hour
	// A handshake is this many segments, one after another. With their acknowledgements, the Greeting and the close, it takes 12 packets.
	handshakeSegments = 3

	synTimeout, segmentTimeout = time.Second, 250 * time.Millisecond
	queueDelay                 = 100 * time.Millisecond // of a full queue
	udpHeaders                 = 28
)

// A testNetwork has the keys that its gateways need.
type testNetwork struct {
	*netconf.Network
	founders *nt.Founders
}

// network deals its gateways out to zones, if there are any.
func network(period time.Duration, gateways, zones int) testNetwork {
	genesis := time.Now().Truncate(time.Second)
	d := gw.Describe(gateways, genesis)
	d.Period = period
	for g := range gateways * min(zones, 1) {
		d.Positions[0].Gateways[g].Zone = fmt.Sprint("zone", g%zones)
	}
	n, founders, err := nt.Fresh(d, genesis)
	return testNetwork{nt.Must(n, err), founders}
}

// A health is how a gateway treats one transport.
type health int

const (
	up       health = iota
	refusing        // it resets connections
	silent
)

// A crowd is the clients, their link and the gateways. Set its first fields and its hooks before play.
type crowd struct {
	net       testNetwork
	delay     time.Duration // one way, and as much again at random
	loss      float64
	capacity  float64       // of a bottleneck with a drop-tail queue, in packets a second; zero for none
	spread    time.Duration // S
	expected  time.Duration // E, until eight rounds have ended
	share     uint8
	congested bool

	// handshakeTime is what a gateway needs for each TLS handshake. It takes them in the order of their dials.
	handshakeTime time.Duration
	waiting       map[int][]waitingDial // by gateway

	// latency is how long after its deadline a round ends. If it returns zero, the test calls commit itself.
	latency func(round uint64) time.Duration
	// health is asked for each packet.
	health func(m *member, gateway int, datagram bool) health
	// script sees each request that a gateway reads. If it returns true, that is all that happens.
	script func(*request) bool
	// outcomeShare is the share in an Outcome.
	outcomeShare func(*request) uint8

	members   []*member
	random    *rand.Rand
	now       time.Time
	agenda    agenda
	scheduled int
	busyUntil time.Time
	rounds    map[uint64]*crowdRound
	latencies []time.Duration

	sealer    wire.Sealer
	event     core.Event
	tickets   uint64
	epoch     *ticket.Epoch
	statement wire.Statement
	key       *wire.HandshakeKey
}

func newCrowd(n testNetwork) *crowd {
	w := &crowd{net: n, delay: 20 * time.Millisecond, share: wire.Everybody, now: n.Genesis, rounds: map[uint64]*crowdRound{}, waiting: map[int][]waitingDial{}}
	w.random = rand.New(rand.NewPCG(1, 2))
	w.sealer.Random = rand.NewChaCha8([32]byte{})
	w.expected = n.Period / 20
	w.latency = func(uint64) time.Duration { return w.expected - w.within(w.expected/8) }
	w.health = func(*member, int, bool) health { return up }
	w.script = func(*request) bool { return false }
	w.outcomeShare = func(*request) uint8 { return w.share }
	w.beginEpoch(1)
	return w
}

// beginEpoch makes the gateways ignore all earlier tickets.
func (w *crowd) beginEpoch(number uint64) {
	w.epoch = ticket.NewEpoch(number, &ticket.Secret{byte(number)})
	w.statement = wire.Statement{Epoch: number, FirstRound: w.open(), KeyHash: sha256.Sum256(w.epoch.Handshake.PublicKey().Bytes())}
	w.statement.Sign(w.net.founders.SigningKeys[0], w.net.Network)
	w.key = nt.Must(w.signedKey().Verify(w.net.Network))
}

func (w *crowd) signedKey() *wire.SignedKey {
	return wire.NewSignedKey(&w.statement, w.epoch.Handshake.PublicKey())
}

type event struct {
	at    time.Duration
	order int
	do    func()
}

type agenda []event

func (a agenda) Len() int { return len(a) }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || (a[i].at == a[j].at && a[i].order < a[j].order)
}
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)   { *a = append(*a, e.(event)) }
func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

func (w *crowd) at(t time.Time, do func()) {
	w.scheduled++
	heap.Push(&w.agenda, event{t.Sub(w.net.Genesis), w.scheduled, do})
}
func (w *crowd) after(d time.Duration, do func()) { w.at(w.now.Add(d), do) }
func (w *crowd) open() uint64                     { return w.net.RoundAt(w.now) }

func (w *crowd) within(d time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(max(d, 1))))
}

// runUntil carries out what is due before a time.
func (w *crowd) runUntil(t time.Time) {
	for len(w.agenda) > 0 && w.agenda[0].at < t.Sub(w.net.Genesis) {
		e := heap.Pop(&w.agenda).(event)
		w.now = w.net.Genesis.Add(max(e.at, w.now.Sub(w.net.Genesis)))
		e.do()
	}
	w.now = t
}

// play has every member send in the given rounds, and runs until the last one's successor closes.
func (w *crowd) play(first, last uint64) {
	for round := first; round <= last; round++ {
		w.at(w.net.Opens(round), func() {
			for _, m := range w.members {
				m.plan(round)
			}
			if latency := w.latency(round); latency > 0 {
				w.at(w.net.Deadline(round).Add(latency), func() { w.commit(round) })
			}
		})
	}
	w.runUntil(w.net.Deadline(last + 1))
}

// A crowdRound is the gateways' state for one round, and the counts of its period.
type crowdRound struct {
	included  map[*member]bool
	routes    map[route]*request // the latest request of each
	order     []route
	committed bool
	latency   time.Duration

	replies []time.Duration // how long after the deadline each came
	denied  []time.Duration
	sent    [core.Hello + 1]int
	hedged  int
	dials   int
	bytes   int // of datagrams, both ways
}

func (w *crowd) round(number uint64) *crowdRound {
	if w.rounds[number] == nil {
		w.rounds[number] = &crowdRound{included: map[*member]bool{}, routes: map[route]*request{}}
	}
	return w.rounds[number]
}

// percentile returns when so many thousandths of the included clients had their replies.
func (r *crowdRound) percentile(thousandths int) time.Duration {
	slices.Sort(r.replies)
	if rank := (len(r.included)*thousandths+999)/1000 - 1; rank >= 0 && rank < len(r.replies) {
		return r.replies[rank]
	}
	return forever
}

type route struct {
	*member
	gateway, address int
	conn             *conn
}

// commit sends a round's outcomes, paced to fit the link. As at a gateway, each client's first copy goes before any further one.
func (w *crowd) commit(number uint64) {
	r := w.round(number)
	r.committed = true
	var delay time.Duration
	var first, further []route
	seen := map[*member]bool{}
	for _, to := range r.order {
		if seen[to.member] && w.capacity > 0 { // otherwise all leave at once
			further = append(further, to)
		} else {
			first = append(first, to)
		}
		seen[to.member] = true
	}
	for _, to := range slices.Concat(first, further) {
		delay += w.packetTime() * 5 / 4
		w.after(delay, r.routes[to].tellOutcome)
	}
	r.latency = w.now.Add(delay).Sub(w.net.Deadline(number))

	if w.latencies = append(w.latencies, r.latency); len(w.latencies) >= 8 {
		w.expected = slices.Sorted(slices.Values(w.latencies[len(w.latencies)-8:]))[6]
	}
}

func (w *crowd) packetTime() time.Duration {
	if w.capacity == 0 {
		return 0
	}
	return time.Duration(float64(time.Second) / w.capacity)
}

// packet reports whether it will arrive.
func (w *crowd) packet(arrive func()) bool {
	wait := max(w.busyUntil.Sub(w.now), 0)
	if wait > queueDelay {
		return false
	}
	w.busyUntil = w.now.Add(wait + w.packetTime())
	if w.loss > 0 && w.random.Float64() < w.loss {
		return false
	}
	if arrive != nil {
		w.after(wait+w.delay+w.within(w.delay), arrive)
	}
	return true
}

// A member is one client.
type member struct {
	core.Machine
	w       *crowd
	index   int
	tlsOnly bool
	phase   time.Duration // when in a round it uploads
	address int
	onion   onion.Onion

	wake    time.Time
	conns   [core.Links]*conn
	keys    map[uint64]bool
	results map[uint64]wire.Status
	// log is kept only if it is not nil.
	log []logged
}

type logged struct {
	core.Action
	at time.Time
}

// A conn is one dial, and what comes of it.
type conn struct {
	link    uint8
	gateway int
	inUse   bool
}

// add makes clients that start at random times within a span from now. With joined, they have tickets already.
func (w *crowd) add(count int, cfg core.Config, joined bool, span time.Duration) []*member {
	for range count {
		m := &member{w: w, index: len(w.members), tlsOnly: cfg.TLSOnly, keys: map[uint64]bool{}, results: map[uint64]wire.Status{}}
		m.phase = w.net.Period/2 + w.within(w.net.Period*35/100)
		binary.BigEndian.PutUint64(m.onion[:], uint64(m.index))
		if count <= 500 {
			m.log = []logged{}
		}

		start := w.now.Add(w.within(span))
		cfg.Net = w.net.Network
		cfg.Verifier = verifier{m}
		cfg.Seed = w.random.Uint64()
		m.Machine = core.New(cfg, start)
		if joined {
			m.Join(start, new((&request{member: m}).welcome()))
			m.keys[w.open()+1] = true
		}
		w.members = append(w.members, m)
		w.at(start, func() { m.step(nil) })
	}
	return w.members[len(w.members)-count:]
}

// addMixed adds clients that are ready by round 2, of which a tenth use only TLS.
func (w *crowd) addMixed(count int) {
	w.add(count-count/10, core.Config{Gateway: -1}, true, w.net.Period/2)
	w.add(count/10, core.Config{Gateway: -1, TLSOnly: true}, true, w.net.Period/2)
}

// A verifier takes any keys, and a proof that begins with 1.
type verifier struct{ m *member }

func (v verifier) Keys(round uint64, _ *wire.PackedKeys) bool {
	v.m.keys[round] = true
	return true
}

func (v verifier) HandshakeKey(k *wire.SignedKey) (*wire.HandshakeKey, error) {
	if *k == *v.m.w.signedKey() {
		return v.m.w.key, nil
	}
	return k.Verify(v.m.w.net.Network)
}

func (verifier) Proved(o *wire.Outcome) bool { return o.Proof[0] == 1 }

var (
	anOnion = onion.Onion{1, 2, 3}
	aReply  = onion.Reply{4, 5, 6}
)

type replyKey struct{}

func (replyKey) Sealed(r *onion.Reply) bool { return *r == aReply }

// plan schedules a line's steps.
func (m *member) plan(round uint64) {
	w := m.w
	upload := w.net.Opens(round).Add(m.phase)
	compose := upload.Add(-w.net.Period * 3 / 20)
	w.at(upload.Add(-w.net.Period*6/20), func() {
		if !m.keys[round] {
			m.step(func() { m.Want(w.now, round, compose) })
		}
	})
	w.at(compose, func() {
		m.step(func() { m.Hold(w.now) })
		if m.keys[round] && m.TakesPart(round) {
			w.at(upload, func() { m.step(func() { m.Deliver(w.now, round, m.Shard(2), &m.onion, replyKey{}) }) })
		}
		delete(m.keys, round)
	})
}

// step reports an event to the machine, and carries out its actions.
func (m *member) step(event func()) {
	if event != nil {
		event()
	}
	a := m.Next(m.w.now)
	for actions := 0; a.Kind != core.Wait; a = m.Next(m.w.now) {
		if actions++; actions > 100 {
			panic(fmt.Sprintf("a tight loop of %+v", a))
		}
		m.act(a)
	}

	if !a.Until.Equal(m.wake) {
		m.wake = a.Until
		m.w.at(a.Until, func() {
			if m.wake.Equal(a.Until) {
				m.wake = time.Time{}
				m.step(nil)
			}
		})
	}
}

// did lists the logged actions of a kind. A message other than zero narrows that, and stands for both transports with Wait.
func (m *member) did(kind core.Kind, message core.Message) []logged {
	return slices.DeleteFunc(slices.Clone(m.log), func(l logged) bool {
		return (kind != core.Wait && l.Kind != kind) || (message != 0 && l.Message != message)
	})
}

func (m *member) act(a core.Action) {
	w := m.w
	counts := w.round(w.open())
	if m.log != nil {
		m.log = append(m.log, logged{a, w.now})
	}

	switch a.Kind {
	case core.Dial:
		counts.dials++
		m.dial(a)
	case core.HangUp:
		m.conns[a.Link].inUse = false
		w.packet(func() { w.packet(nil) })
	case core.Fetch:
		m.Fetched(w.now, 1, false)
	case core.Write, core.Send:
		counts.sent[a.Message]++
		if a.Hedged {
			counts.hedged++
		}
		m.send(a)
	}
}

func (m *member) dial(a core.Action) {
	c := &conn{link: a.Link, gateway: a.Gateway, inUse: true}
	m.conns[a.Link] = c
	connected, queued := false, false
	var handshake func(left int, timeout time.Duration)
	handshake = func(left int, timeout time.Duration) {
		if left == 0 {
			connected = true
			m.step(func() { m.Connected(m.w.now, a.Link) })
			return
		}
		m.segment(c, timeout, func() { handshake(left-1, segmentTimeout) })
	}
	m.w.queueDial(waitingDial{c, func() { handshake(handshakeSegments, synTimeout) }})

	inQueue := m.QueueTimeout()
	m.w.after(time.Second+4*m.w.delay, func() {
		waits := slices.ContainsFunc(m.w.waiting[c.gateway], func(d waitingDial) bool { return d.conn == c })
		if queued = waits && c.inUse && inQueue > 0 && m.w.health(m, c.gateway, false) == up; queued {
			m.step(func() { m.Queued(m.w.now, a.Link) })
		}
	})
	m.w.at(a.Until, func() {
		if !connected && !queued {
			m.reset(c)
		}
	})
	m.w.after(inQueue, func() {
		if !connected && queued {
			m.reset(c)
		}
	})
}

type waitingDial struct {
	*conn
	proceed func()
}

func (w *crowd) queueDial(d waitingDial) {
	if w.handshakeTime == 0 {
		d.proceed()
		return
	}
	w.waiting[d.gateway] = append(w.waiting[d.gateway], d)
	if len(w.waiting[d.gateway]) == 1 {
		w.serveDial(d.gateway)
	}
}

// serveDial works on a gateway's first dial. As a real gateway does, it then skips those that have been given up.
func (w *crowd) serveDial(gateway int) {
	w.after(w.handshakeTime, func() {
		queue := w.waiting[gateway]
		queue[0].proceed()
		w.waiting[gateway] = slices.DeleteFunc(queue[1:], func(d waitingDial) bool { return !d.inUse })
		if len(w.waiting[gateway]) > 0 {
			w.serveDial(gateway)
		}
	})
}

// reset tells the client that a connection has ended.
func (m *member) reset(c *conn) {
	if c != nil && c.inUse {
		c.inUse = false
		m.step(func() { m.Disconnected(m.w.now, c.link) })
	}
}

// move gives the client another address. Its system resets its connections.
func (m *member) move() {
	m.address++
	m.step(func() { m.Drop(m.w.now) })
}

// segment retransmits with exponential backoff while the connection is in use.
func (m *member) segment(c *conn, timeout time.Duration, arrive func()) {
	w := m.w
	acknowledge := func() {
		w.packet(nil)
		if c.inUse {
			arrive()
		}
	}
	switch health := w.health(m, c.gateway, false); {
	case !c.inUse:
	case health == refusing:
		w.after(2*w.delay, func() { m.reset(c) })
	case health == silent || !w.packet(acknowledge):
		w.after(timeout, func() { m.segment(c, 2*timeout, arrive) })
	}
}

// A request is a message as a gateway has read it.
type request struct {
	*member
	core.Action
	route    route
	exchange wire.Exchange
	bytes    []byte
}

func (m *member) send(a core.Action) {
	w := m.w
	r := &request{member: m, Action: a, route: route{member: m, gateway: a.Gateway, address: m.address}}
	var buffer [wire.MaxDatagram]byte
	message := m.Encode(&w.sealer, buffer[:], a)
	w.sealer.Flush()
	r.bytes = slices.Clone(message)
	if a.Message != core.Greeting && a.Message != core.KeyQuery {
		r.exchange = m.Exchange()
	}

	if a.Kind == core.Write {
		r.route.conn = m.conns[a.Link]
	}
	r.carry(len(core.Pad(message, netip.IPv4Unspecified())), func() {
		known := a.Message > core.Claim || r.bytes[0] == uint8(w.epoch.Number)
		if known && !w.script(r) {
			r.serve()
		}
	})
}

// carry takes a message to the gateway, or back.
func (r *request) carry(size int, arrive func()) {
	w := r.w
	if r.route.conn != nil {
		r.segment(r.route.conn, segmentTimeout, arrive)
		return
	}
	w.round(w.open()).bytes += size + udpHeaders
	if w.health(r.member, r.Gateway, true) == up {
		w.packet(arrive)
	}
}

func (r *request) respond(message []byte) {
	r.w.sealer.Flush()
	r.carry(len(message), func() {
		if r.route.conn != nil || r.route.address == r.address {
			r.receive(r.Link, message)
		}
	})
}

func (m *member) receive(path uint8, message []byte) {
	w := m.w
	m.step(func() {
		e := &w.event
		if !m.Receive(w.now, path, message, e) || !e.Done {
			return
		}
		if m.results[e.Round] != 0 {
			panic("a round ended twice")
		}
		m.results[e.Round] = e.Outcome.Status

		r, took := w.round(e.Round), w.now.Sub(w.net.Deadline(e.Round))
		if e.Outcome.Status == wire.Replied {
			r.replies = append(r.replies, took)
		} else {
			r.denied = append(r.denied, took)
		}
	})
}

func (r *request) newAnswer(status wire.Status) wire.Answer {
	w := r.w
	w.tickets++
	a := wire.Answer{Status: status, Share: w.share, Congested: w.congested, Edition: 1, Open: w.open(), HasKeys: true, Shard: uint16(r.Gateway % 2)}
	a.Expected = wire.SpanOf(w.expected, w.net.Period)
	a.Spread = wire.SpanOf(w.spread, w.net.Period)
	a.Credential.Ticket[0] = uint8(w.epoch.Number)
	binary.BigEndian.PutUint64(a.Credential.Ticket[1:], w.tickets)
	a.Credential.Key = ticket.ClientKey(a.Credential.Ticket)
	return a
}

func (r *request) welcome() wire.Welcome {
	return wire.Welcome{Answer: r.newAnswer(wire.Ready), Serial: ticket.Serial(r.index), Statement: r.w.statement}
}

func (r *request) answer(status wire.Status) { r.sendAnswer(r.newAnswer(status)) }

func (r *request) sendAnswer(a wire.Answer) {
	r.respond(r.w.sealer.Answer(make([]byte, wire.AnswerSize), &r.exchange, &a))
}

func (r *request) tell(status wire.Status) {
	r.respond(r.w.sealer.Outcome(make([]byte, wire.OutcomeSize), &r.exchange, &wire.Outcome{Status: status, Reply: aReply, Shed: wire.Everybody - r.w.outcomeShare(r)}))
}

func (r *request) tellOutcome() {
	if r.w.round(r.Round).included[r.member] {
		r.tell(wire.Replied)
	} else {
		r.tell(wire.NotIncluded)
	}
}

// putOff responds with a status as a gateway does that cannot serve: a claim by datagram gets nothing.
func (r *request) putOff(status wire.Status) {
	switch {
	case r.Message == core.Greeting:
		w := r.welcome()
		w.Status = status
		r.respond(w.Plain())
	case r.Message > core.Claim:
		r.serve()
	case r.Message != core.Claim:
		r.answer(status)
	case r.Kind == core.Write:
		r.tell(status)
	}
}

// serve is what a healthy gateway does.
func (r *request) serve() {
	w := r.w
	round := w.round(r.Round)
	switch {
	case r.Message == core.KeyQuery:
		q := nt.Must(wire.ParseKeyQuery(r.bytes))
		r.respond(wire.KeyHalf{KeyQuery: q, Epoch: uint8(w.epoch.Number), Bytes: &w.signedKey()[q.Half]}.Append(nil))
	case r.Message == core.Hello:
		r.respond(w.sealer.Welcome(make([]byte, wire.WelcomeSize), &r.exchange, new(r.welcome())))
	case r.Message == core.Greeting:
		r.respond(new(r.welcome()).Plain())
	case r.Message == core.Claim && round.committed:
		r.tellOutcome()
	case r.Message == core.Claim:
		r.owe()
		r.putOff(wire.Pending)
	case r.Round < w.open():
		r.answer(wire.OtherRound)
	case r.Message == core.Keys:
		r.answer(wire.Ready)
	default:
		round.included[r.member] = true
		r.owe()
		w.after(w.within(w.net.Period/60), func() { r.answer(wire.Accepted) })
	}
}

func (r *request) owe() {
	round := r.w.round(r.Round)
	if round.routes[r.route] == nil {
		round.order = append(round.order, r.route)
	}
	round.routes[r.route] = r
}
