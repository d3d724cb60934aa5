package gateway

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"hash/maphash"
	"runtime"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/keyring"
)

// A Hello costs as much as forty requests, and anybody can send one. So the goroutine that reads it only checks its
// cookie, which proves its address, and queues it. Other goroutines open the Hellos, taking the prefixes in
// turn. Handshakes come last in the gateway's order of priority, and take whatever time is left (Gateway.pressed).
// Hellos are also paced, so that a flood from few prefixes leaves the machine's other processors free.

const (
	// maxHellos bounds the queue, at about 20 MB and two seconds of one core.
	maxHellos = 1 << 14
	// A Hello is worth answering for a twentieth of a period, or for shortestHelloLife. Its client then sends
	// another, and gateways with longer queues would open both.
	shortestHelloLife = 1500 * time.Millisecond
	// cookieLife is how long a cookie works, besides the round in which it was made and the next.
	cookieLife = 30 * time.Second
	// welcomeBatch is the most Welcomes that wait to be sent together.
	welcomeBatch = 8

	// A gateway opens baseHelloRate Hellos a second, which take under one core, and helloRatePerPrefix more
	// for each prefix that is waiting. So the pace delays a prefix's turn by at most a tenth of a second.
	baseHelloRate      = 4000
	helloRatePerPrefix = 10
	// helloBurst is the most unused time that the pace saves up.
	helloBurst = 100 * time.Millisecond
)

// answerKeyQuery sends half of the newest handshake key, and a cookie.
func (g *Gateway) answerKeyQuery(out *outbox, d *Datagram, open uint64) {
	query, err := wire.ParseKeyQuery(d.Data)
	key := g.keys.Newest()
	if err != nil || key == nil {
		return
	}

	to := peerOf(d)
	half := wire.KeyHalf{KeyQuery: query, Epoch: uint8(key.Number), Cookie: key.Cookie(to.address(), g.index(), open), Bytes: &key.Signed[query.Half]}
	k := out.next(&to)
	out.messages[k] = half.Append(out.buffers[k][:0])
}

// queueHello drops a Hello unless it has a recent cookie for its address.
func (g *Gateway) queueHello(d *Datagram, open uint64) {
	hello := (*wire.Hello)(d.Data)
	cookie := hello.Cookie()
	key := g.keys.Find(hello.Epoch())
	if key == nil || key.ReplacedIn != 0 || open-cookie.Round() > 1+uint64(cookieLife/g.Net.Period) {
		return
	}

	from := peerOf(d)
	right := key.Cookie(from.address(), g.index(), cookie.Round())
	if subtle.ConstantTimeCompare(cookie[:], right[:]) == 1 {
		g.hellos.add(hello, from)
	}
}

// answerHellos runs until the gateway stops.
func (g *Gateway) answerHellos() {
	out := newOutbox(g)
	for g.ctx.Err() == nil {
		began := time.Now()
		pause, more := g.answerSomeHellos(out)
		out.flush()
		g.giveWay(began)
		if pause > 0 {
			sleep.For(g.ctx, pause)
		}
		if more {
			runtime.Gosched()
			continue
		}
		select {
		case <-g.hellos.wake:
		case <-g.ctx.Done():
		}
	}
}

// answerSomeHellos opens up to welcomeBatch. It returns the pause that their pace asks for, and whether more may be waiting.
func (g *Gateway) answerSomeHellos(out *outbox) (pause time.Duration, more bool) {
	for opened := 0; opened < welcomeBatch && pause == 0; {
		h := g.hellos.take()
		if h == nil {
			return 0, false
		}
		if time.Since(h.queued) < max(g.Net.Period/20, shortestHelloLife) {
			g.answerHello(out, h)
			pause = g.hellos.pace(time.Now())
			opened++
		}
		g.hellos.free.Put(h)
	}
	return pause, true
}

// giveWay follows a piece of work on handshakes by datagram.
func (g *Gateway) giveWay(began time.Time) {
	connlimit.GiveWay(g.ctx, time.Since(began), len(g.Sockets), g.pressed)
}

// pressed reports whether handshakes, by either transport, would now delay what the gateway has accepted.
func (g *Gateway) pressed() bool {
	if g.load.lagging.Load() > 0 || g.load.starved() || g.pace.owes() {
		return true
	}
	return g.CoresAreBusy != nil && g.awaitsCommit() && g.CoresAreBusy()
}

// awaitsCommit reports whether a round is being mixed. The machine's worker then has transfers that it waits for.
func (g *Gateway) awaitsCommit() bool {
	now := g.Relay.Now()
	r := g.knownRound(g.Net.RoundAt(now) - 1)
	return r != nil && r.ending.Load() == nil && now.Before(g.Net.Cutoff(r.number))
}

func (g *Gateway) answerHello(out *outbox, h *queuedHello) {
	open := g.Net.RoundAt(g.Relay.Now())
	key := g.keys.Find(h.hello.Epoch())
	newest := g.keys.Newest()
	if key == nil || key.ReplacedIn != 0 || newest == nil {
		return
	}
	round, exchange, err := h.hello.Open(key.Epoch, g.Net.ID, g.index())
	if err != nil {
		return
	}

	welcome := out.welcome(newest, g.newChain(ticket.PrefixOf(h.from.address()), open), round, open)
	k := out.next(&h.from)
	out.messages[k] = out.sealer.Welcome(out.buffers[k][:], &exchange, &welcome)
}

func (g *Gateway) newChain(prefix ticket.Prefix, open uint64) ticket.State {
	g.load.handshakes.Add(1)
	var serial [8]byte
	rand.Read(serial[:])
	return ticket.State{Serial: ticket.Serial(binary.BigEndian.Uint64(serial[:])), Prefix: prefix, Handshake: open}
}

// welcome makes a chain's first ticket. It leaves out the keys of a round that has closed. Those linger
// in a stall, and would hide from the client that its clock is behind.
func (o *outbox) welcome(key *keyring.Key, chain ticket.State, round, open uint64) wire.Welcome {
	g := o.gateway
	var credential [1]ticket.Credential
	o.issuer.Use(key.Epoch)
	o.issuer.Issue(credential[:], []ticket.State{chain})

	w := wire.Welcome{Serial: chain.Serial, Statement: key.Statement}
	w.Status = g.status()
	w.Credential = credential[0]
	g.describe(&w.Answer)
	if round >= open {
		o.addKeys(&w.Answer, round, chain.Serial)
	}
	return w
}

// A helloQueue serves address prefixes in turn (round robin). A prefix may hold only as many places as are
// left free, which is the dynamic threshold of shared-memory switches. So however many Hellos some
// prefixes send, there is room for another prefix's, and nothing has to be evicted. It is safe for concurrent use.
type helloQueue struct {
	wake chan struct{}
	free sync.Pool // of *queuedHello
	seed maphash.Seed

	mu      sync.Mutex
	lanes   map[ticket.Prefix]helloLane // those that are not empty
	turns   []ticket.Prefix             // the same, in the order in which they are served
	waiting map[uint64]bool             // by digest, since a client that gets no Welcome sends the same bytes again
	due     time.Time                   // when the pace allows the next Hello
}

type helloLane struct {
	first, last *queuedHello
	len         int
}

type queuedHello struct {
	next   *queuedHello
	queued time.Time
	digest uint64
	from   peer
	hello  wire.Hello
}

func newHelloQueue() *helloQueue {
	return &helloQueue{
		wake:    make(chan struct{}, 1),
		free:    sync.Pool{New: func() any { return new(queuedHello) }},
		seed:    maphash.MakeSeed(),
		lanes:   map[ticket.Prefix]helloLane{},
		waiting: map[uint64]bool{},
	}
}

func (q *helloQueue) add(hello *wire.Hello, from peer) {
	prefix := ticket.PrefixOf(from.address())
	digest := maphash.Bytes(q.seed, hello[:]) + uint64(from.port)

	q.mu.Lock()
	defer q.mu.Unlock()
	lane := q.lanes[prefix]
	if q.waiting[digest] || lane.len >= maxHellos-len(q.waiting) {
		return
	}

	h := q.free.Get().(*queuedHello)
	*h = queuedHello{queued: time.Now(), digest: digest, from: from, hello: *hello}
	if lane.len == 0 {
		lane.first = h
		q.turns = append(q.turns, prefix)
	} else {
		lane.last.next = h
	}
	lane.last = h
	lane.len++
	q.lanes[prefix] = lane
	q.waiting[digest] = true
	signal(q.wake)
}

// take returns nil if the queue is empty.
func (q *helloQueue) take() *queuedHello {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.turns) == 0 {
		return nil
	}

	prefix := q.turns[0]
	q.turns = q.turns[1:]
	lane := q.lanes[prefix]
	h := lane.first
	delete(q.waiting, h.digest)
	if lane.len == 1 {
		delete(q.lanes, prefix)
	} else {
		q.lanes[prefix] = helloLane{h.next, lane.last, lane.len - 1}
		q.turns = append(q.turns, prefix)
	}

	if len(q.waiting) > welcomeBatch {
		signal(q.wake) // there is work for another goroutine
	}
	return h
}

// pace counts a Hello that was opened, and returns how long to wait before the next, as a token bucket does.
func (q *helloQueue) pace(now time.Time) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	rate := baseHelloRate + helloRatePerPrefix*len(q.turns)
	wait := max(q.due.Sub(now), -helloBurst) + time.Second/time.Duration(rate)
	q.due = now.Add(wait)
	return max(wait, 0)
}

// signal wakes the goroutine that waits on a channel with room for one value, now or when it next waits.
func signal(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}
