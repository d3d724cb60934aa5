package core_test

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// This file is a discrete-event model of many clients behind one bottleneck: a link with a
// drop-tail queue, which passes a fixed number of packets a second in both directions together.
// The clients are real machines. TCP and the gateways are reduced to the packets that they send.

const (
	crowdSize  = 2000
	linkDelay  = 20 * time.Millisecond
	queueDelay = 100 * time.Millisecond // of a full queue
	// A round commits after this many steps of 10 ms. Each needs one packet to cross the link, so
	// congestion makes rounds slow.
	roundSteps = 200
	// A handshake is this many segments, one after another. With their acknowledgements and the
	// close, it takes 12 packets.
	handshakeSegments = 5
	// It is what gateways say until they have measured four slow rounds.
	crowdAskAfter = gw.Period / 5
)

type event struct {
	at time.Time
	do func()
}

type agenda []event

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at.Before(a[j].at) }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)        { *a = append(*a, e.(event)) }
func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

// A crowd is the clients, the link and the gateways.
type crowd struct {
	net    *netconf.Network
	random *rand.Rand
	now    time.Time
	agenda agenda

	packetTime time.Duration // how long a packet occupies the link
	busyUntil  time.Time
	rounds     map[uint64]*crowdRound
}

// A crowdRound is the gateways' state for one round, and the counts of its period.
type crowdRound struct {
	included  map[*member]bool
	routes    map[route]func(...wire.Frame) // how to answer the latest request
	first     []route                       // those of uploads, whose outcomes go first
	second    []route
	committed bool
	latency   time.Duration // until the last outcome was sent

	replied, datagrams, dials int
}

type route struct {
	*member
	gateway int
}

type member struct {
	client
	*crowd
	wake      time.Time
	conns     [core.Links]*bool // whether each link's latest connection is still in use
	announced map[uint64]bool
	waiting   uint64 // the round whose upload waits for an announcement
}

func (w *crowd) at(t time.Time, do func())        { heap.Push(&w.agenda, event{t, do}) }
func (w *crowd) after(d time.Duration, do func()) { w.at(w.now.Add(d), do) }

func (w *crowd) within(d time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(d)))
}

func (w *crowd) round(number uint64) *crowdRound {
	if w.rounds[number] == nil {
		w.rounds[number] = &crowdRound{included: map[*member]bool{}, routes: map[route]func(...wire.Frame){}}
	}
	return w.rounds[number]
}

// packet reports whether there was room in the queue.
func (w *crowd) packet(arrive func()) bool {
	wait := max(w.busyUntil.Sub(w.now), 0)
	if wait > queueDelay {
		return false
	}
	w.busyUntil = w.now.Add(wait + w.packetTime)
	w.after(wait+linkDelay+w.within(linkDelay), arrive)
	return true
}

// segment retransmits with exponential backoff while the connection is in use.
func (w *crowd) segment(inUse *bool, timeout time.Duration, arrive func()) {
	acknowledge := func() {
		w.packet(func() {})
		if *inUse {
			arrive()
		}
	}
	if *inUse && !w.packet(acknowledge) {
		w.after(timeout, func() { w.segment(inUse, 2*timeout, arrive) })
	}
}

const synTimeout, segmentTimeout = time.Second, 250 * time.Millisecond

func (m *member) handshake(link uint8, conn *bool, left int, timeout time.Duration, connected *bool) {
	m.segment(conn, timeout, func() {
		switch left {
		case 1:
			m.step(func(now time.Time) { m.Receive(now, &core.Source{Stream: true, Link: link}, m.newTicket()) })
			m.announced[m.net.RoundAt(m.crowd.now)] = true
			return
		case 2:
			*connected = true
			m.step(m.Connected)
		}
		m.handshake(link, conn, left-1, segmentTimeout, connected)
	})
}

// step reports an event to the machine, and carries out its actions.
func (m *member) step(event func(now time.Time)) {
	now := m.crowd.now
	m.client.now = now
	event(now)
	if m.announced[m.waiting] && now.Before(m.net.Deadline(m.waiting)) {
		m.Deliver(now, m.waiting, &anOnion)
		m.waiting = 0
	}

	a := m.Next(now)
	for ; a.Kind != core.Wait; a = m.Next(now) {
		m.act(a)
	}
	if !a.Until.Equal(m.wake) {
		m.wake = a.Until
		m.at(a.Until, func() {
			if m.wake.Equal(a.Until) {
				m.wake = time.Time{}
				m.step(func(time.Time) {})
			}
		})
	}
}

func (m *member) act(a core.Action) {
	counts := m.round(m.net.RoundAt(m.crowd.now))
	switch a.Kind {
	case core.Dial:
		counts.dials++
		conn, connected := new(true), new(false)
		m.conns[a.Link] = conn
		m.handshake(a.Link, conn, handshakeSegments, synTimeout, connected)
		m.at(a.Until, func() {
			if *conn && !*connected {
				m.step(func(now time.Time) { m.Disconnected(now, a.Link) })
			}
		})
	case core.HangUp:
		*m.conns[a.Link] = false
		m.packet(func() { m.packet(func() {}) })
	case core.Write:
		conn := m.conns[a.Link]
		m.request(a, func(arrive func()) { m.segment(conn, segmentTimeout, arrive) })
	case core.Send:
		counts.datagrams++
		m.request(a, func(arrive func()) { m.packet(arrive) })
	}
}

// request carries a request to its gateway, and each response back.
func (m *member) request(a core.Action, carry func(arrive func())) {
	frame := m.Frame(a)
	s := m.seal(a, nil)
	respond := func(frames ...wire.Frame) {
		carry(func() {
			m.step(func(time.Time) { m.receive(s, frames) })
		})
	}
	carry(func() { m.serve(a, frame, respond) })
}

func (m *member) receive(s sent, frames []wire.Frame) {
	ended := m.take(s.answer(frames...))
	for _, f := range frames {
		switch f := f.(type) {
		case wire.Announce:
			m.announced[f.Keys.Round] = true
		case wire.Outcome:
			if f.Status == wire.Replied && m.crowd.now.Before(m.net.Deadline(f.Round+1)) {
				m.round(f.Round).replied += ended
			}
		}
	}
}

// serve is what a gateway does with a request.
func (m *member) serve(a core.Action, frame wire.Frame, respond func(...wire.Frame)) {
	r := m.round(a.Round)
	note := func(order *[]route) {
		to := route{m, a.Gateway}
		if r.routes[to] == nil {
			*order = append(*order, to)
		}
		r.routes[to] = respond
	}

	var announce wire.Announce
	announce.Keys.Round = a.Round
	switch frame.(type) {
	case wire.Poll:
		respond(announce)
	case wire.Upload:
		if open := m.net.RoundAt(m.crowd.now); open > a.Round {
			respond(wire.Refused{Round: a.Round, Reason: wire.Late, Open: open})
			return
		}
		r.included[m] = true
		note(&r.first)
		announce.Keys.Round++
		respond(wire.Accepted{Round: a.Round, AskAfterMillis: uint32(crowdAskAfter.Milliseconds())}, announce)
	case wire.Claim:
		if r.committed {
			respond(r.outcome(a.Round, m))
			return
		}
		note(&r.second)
		if !a.Hedged {
			respond(wire.Waiting{Round: a.Round, State: wire.Slow})
		}
	}
}

func (r *crowdRound) outcome(number uint64, m *member) wire.Outcome {
	if r.included[m] {
		return wire.Outcome{Round: number, Status: wire.Replied}
	}
	return wire.Outcome{Round: number, Status: wire.NotIncluded}
}

// mix takes a round from its deadline to its last outcome. Outcomes are paced to fit the link.
func (w *crowd) mix(number uint64, steps int) {
	if steps > 0 {
		if w.packet(func() {}) {
			steps--
		}
		w.after(10*time.Millisecond, func() { w.mix(number, steps) })
		return
	}

	r := w.round(number)
	r.committed = true
	var delay time.Duration
	for _, to := range append(r.first, r.second...) {
		delay += w.packetTime * 5 / 4
		w.after(delay, func() { r.routes[to](r.outcome(number, to.member)) })
	}
	r.latency = w.now.Add(delay).Sub(w.net.Deadline(number))
}

// A trouble is what happens to a crowd in round firstRound. All its clients have connected by then.
type trouble struct {
	name     string
	capacity float64       // in packets a second for each client
	slower   time.Duration // is added to that round
	squeeze  time.Duration // for so long from that round's start, the link has a tenth of its capacity

	recovered uint64 // from this round on, 99% of the clients must get their replies
}

const firstRound, lastRound = 4, 9

func playCrowd(trouble trouble) *crowd {
	n := network(6)
	w := &crowd{net: n, random: rand.New(rand.NewPCG(1, 2)), now: n.Genesis, rounds: map[uint64]*crowdRound{}}
	w.packetTime = time.Duration(float64(time.Second) / trouble.capacity / crowdSize)

	for k := range crowdSize {
		m := &member{crowd: w, announced: map[uint64]bool{firstRound: true}}
		start := n.Genesis.Add(w.within(n.Opens(firstRound).Sub(n.Genesis)))
		m.Machine = core.New(core.Config{Net: n, Gateway: -1, TLSOnly: k%10 == 0, Seed: w.random.Uint64()}, start)
		w.at(start, func() { m.step(func(time.Time) {}) })

		for round := uint64(firstRound); round <= lastRound; round++ {
			upload := n.Opens(round).Add(gw.Period/2 + w.within(gw.Period*35/100)) // as a line does
			w.at(upload.Add(-gw.Period/10), func() {
				if !m.announced[round] {
					m.step(func(now time.Time) { m.Want(now, round) })
				}
			})
			w.at(upload, func() { m.step(func(time.Time) { m.waiting = round }) })
		}
	}

	w.at(n.Deadline(firstRound).Add(trouble.slower), func() { w.mix(firstRound, roundSteps) })
	for round := uint64(firstRound + 1); round <= lastRound; round++ {
		w.at(n.Deadline(round), func() { w.mix(round, roundSteps) })
	}
	if trouble.squeeze > 0 {
		w.at(n.Opens(firstRound), func() { w.packetTime *= 10 })
		w.at(n.Opens(firstRound).Add(trouble.squeeze), func() { w.packetTime /= 10 })
	}

	for w.now.Before(n.Deadline(lastRound + 1)) {
		e := heap.Pop(&w.agenda).(event)
		w.now = e.at
		e.do()
	}
	return w
}

// A steady round takes about 0.18 packets a second for each client. With 2,000,000 clients, six
// machines that could pass 0.45 never recovered from one slow round; see journal/congestion.md.
// Each trouble here is over when round 6 opens.
func TestACrowdRecoversFromCongestion(t *testing.T) {
	for _, trouble := range []trouble{
		{name: "none", capacity: 0.45, recovered: 4},
		{name: "a slow round", capacity: 0.45, slower: 12 * time.Second, recovered: 6},
		{name: "a squeeze", capacity: 0.45, squeeze: 2 * gw.Period, recovered: 6},
		{name: "a slow round on a narrow link", capacity: 0.3, slower: 12 * time.Second, recovered: 6},
		{name: "a squeeze on a narrow link", capacity: 0.3, squeeze: 2 * gw.Period, recovered: 6},
	} {
		t.Run(trouble.name, func(t *testing.T) {
			t.Parallel()
			w := playCrowd(trouble)
			for round := uint64(firstRound); round <= lastRound; round++ {
				r := w.round(round)
				report := fmt.Sprintf("round %d: %.1f%% replied, last outcome at %.1f s; %.1f datagrams and %.2f dials for each client",
					round, 100*float64(r.replied)/crowdSize, r.latency.Seconds(), float64(r.datagrams)/crowdSize, float64(r.dials)/crowdSize)
				if round >= trouble.recovered && r.replied < crowdSize*99/100 {
					t.Error(report)
				} else {
					t.Log(report)
				}
			}
		})
	}
}

func TestAClientThatHearsNothingSendsLittle(t *testing.T) {
	const rounds = 10
	n := network(6)
	for seed := range uint64(20) {
		c := &client{Machine: core.New(core.Config{Net: n, Seed: seed}, n.Genesis), now: n.Genesis}
		c.useDatagrams()
		c.Deliver(c.now, 1, &anOnion) // it gets no announcement for a later round

		var datagrams, dials int
		var dial core.Action
		for c.now.Before(n.Deadline(rounds)) {
			c.Want(c.now, max(n.RoundAt(c.now), 2))
			switch a := c.Next(c.now); {
			case a.Kind == core.Send:
				datagrams++
			case a.Kind == core.Dial:
				dials++
				dial = a
			case a.Kind == core.Wait && dial.Kind == core.Dial && !a.Until.Before(dial.Until):
				c.now = dial.Until
				c.Disconnected(c.now, 0)
				dial = core.Action{}
			case a.Kind == core.Wait:
				c.now = a.Until
			}
		}
		if datagrams > 14*rounds || dials > rounds {
			t.Errorf("%d datagrams and %d dials in %d rounds", datagrams, dials, rounds)
		}
	}
}

func TestADatagramClientClaimsAsLateAsItIsToldUpToHalfAPeriod(t *testing.T) {
	n := network(3)
	for told, want := range map[time.Duration]time.Duration{gw.Period / 3: gw.Period / 3, gw.Period: gw.Period / 2} {
		c := newDatagramClient(n)
		c.Deliver(c.now, 1, &anOnion)
		c.take(c.send(nil).answer(wire.Accepted{Round: 1, AskAfterMillis: uint32(told.Milliseconds())}))
		c.send(nil) // the hedged Claim
		c.send(nil)
		if after := c.now.Sub(n.Deadline(1)); after < want || after > want*5/4 {
			t.Errorf("told to ask after %v, it asked after %v", told, after)
		}
	}
}
