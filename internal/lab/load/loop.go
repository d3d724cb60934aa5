package load

import (
	"bufio"
	"context"
	"crypto/rand"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Clients are divided among a few event loops. Each loop has one goroutine, which owns its
// clients, one schedule of timers, and a few UDP sockets. Other goroutines never wait for it:
// they post work to its inbox. On each pass it:
//
//  1. reads every waiting datagram, and finds its request (requests.go);
//  2. does the work in its inbox, which has new onions and the messages of TLS connections;
//  3. fires the timers that are due, which is therefore never for lack of reading;
//  4. starts queued dials, and seals and sends the requests that it has gathered.
//
// On one machine the generator competes with the servers for processors, most of all while
// the replies go out, which is when the servers are timed. So an outcome is at first only
// parked, with its time of arrival. It is decrypted once the outcomes have stopped coming,
// or before anything else happens to its client, so no client behaves differently for it.

const (
	// slot is the time between a loop's passes, and the resolution of its timers.
	slot = 5 * time.Millisecond
	// maxSockets is the most of one loop.
	maxSockets = 64
	// maxFiles is the most open files that a generator plans for. It is below a limit of
	// 20,000, which leaves room for the record and the readers of boards.
	maxFiles = 19_500
	// readEvery is how many tasks or timers a pass handles before it reads the sockets again,
	// so that the answers to a long burst of requests do not overflow them.
	readEvery = 1024

	// outcomesOver is the silence after which parked outcomes are decrypted, and
	// unparkBatch is how many of them one pass takes.
	outcomesOver = 500 * time.Millisecond
	unparkBatch  = 4096
)

type loop struct {
	g    *generator
	pool *clientPool
	ctx  context.Context // of run

	mu    sync.Mutex // guards only the inbox
	inbox []func()
	spare []func() // the next inbox

	clients  []client
	schedule map[int64]*timers // by slot
	// wakeAt has the slot of each client's timer; its earlier entries in the schedule are stale. Most are,
	// so this is kept apart from the clients, where it stays in the cache.
	wakeAt []int64
	fired  int64 // the last slot that has been handled
	tasks  int   // handled since the sockets were last read

	sockets  []*udpSocket
	sealer   wire.Sealer
	unsealed []outgoing
	arena    []byte     // holds their data
	outbox   [][]packet // by socket
	link     workload.ClientsLink
	slowRate int // in bytes a period
	accounts accounts

	gateways    []gatewayAddress
	gatewayAt   map[netip.AddrPort]uint16
	refreshedAt time.Time

	requests requestTable
	sweptAt  time.Time
	verifier verifier
	opener   outcomeOpener
	event    core.Event
	builder  *builder

	parked   pages[parkedOutcome]
	unparked int32 // the parked outcomes before this one have been handled
	parkedAt time.Time
	overdue  []int32 // clients whose timers fired while they had a parked outcome

	joining []*client // they wait for the issuer
	tickets *ticket.Issuer
	issued  int64

	dials, floodDials           []*connection
	connections, maxConnections int
	dropped                     map[int32][]uint64 // by client, the rounds since whose churn it has not connected
}

// timers is what is due in one slot.
type timers struct {
	calls []call
	wakes []int32 // the clients whose machines have asked for it
}

type call struct {
	client int32
	do     func(*client)
}

type parkedOutcome struct {
	at       int64 // Unix nanoseconds
	request  requestID
	previous int32 // the same client's, from 1; -1 once this one has been handled
	link     uint8
	data     [wire.OutcomeSize]byte
}

type gatewayAddress struct {
	listed         string
	resolved       netip.AddrPort
	cutTo, cutFrom bool
}

// newLoop returns the n'th of a pool's loops, which has no sockets yet.
func newLoop(pool *clientPool, n, loops int) *loop {
	g := pool.g
	l := &loop{
		g:         g,
		pool:      pool,
		clients:   make([]client, (g.numbers.count()-n+loops-1)/loops),
		schedule:  map[int64]*timers{},
		fired:     slotOf(time.Now()),
		arena:     make([]byte, 0, 4*udpBatch*wire.LongDatagram6),
		sealer:    wire.Sealer{Random: bufio.NewReaderSize(rand.Reader, 4<<10)},
		gatewayAt: map[netip.AddrPort]uint16{},
		sweptAt:   time.Now(),
		verifier:  verifier{pool: pool},
		opener:    outcomeOpener{recorder: g.recorder},
		builder:   newBuilder(g),
		dropped:   map[int32][]uint64{},
	}
	l.requests = newRequestTable(len(l.clients))
	l.wakeAt = make([]int64, len(l.clients))
	for k := range l.clients {
		l.clients[k].index = int32(k)
		l.clients[k].number = int32(k*loops + n)
	}

	// These are touched now, or their page faults would be counted in the servers' latency.
	for range 2 * len(l.clients) {
		l.parked.add().previous = -1
	}
	l.parked.len = 0

	_, tls := g.Workload.TLSShares()
	otherSockets := float64(g.Workload.Sockets())/float64(g.Workload.Clients) - tls
	l.maxConnections = (maxFiles - int(otherSockets*float64(g.numbers.regular))) / loops
	return l
}

// openSockets opens enough for their buffers to hold both copies of every outcome. A client
// that changes its port needs a second socket to move to.
func (l *loop) openSockets() error {
	l.refreshGateways(time.Now())
	ipv6 := l.gateways[l.pool.nth(0)].resolved.Addr().Is6()

	scratch := new(udpScratch)
	for room := 0; len(l.sockets) < 2 || (room < 2*len(l.clients) && len(l.sockets) < maxSockets); {
		s, err := openUDP(ipv6, l.g.Sources.IsValid(), scratch)
		if err != nil {
			return err
		}
		l.sockets = append(l.sockets, s)
		room += s.room()
	}
	l.outbox = make([][]packet, len(l.sockets))
	l.maxConnections = max(l.maxConnections-len(l.sockets), 1)
	return nil
}

func (l *loop) closeSockets() {
	for _, s := range l.sockets {
		if dropped := s.overflows(); dropped > 0 {
			l.g.recorder.add(0, 0, check.Event{Kind: check.Overflowed, At: int64(dropped)})
		}
		s.close()
	}
}

// run returns when ctx has ended.
func (l *loop) run(ctx context.Context) {
	l.ctx = ctx
	passes := time.NewTicker(slot)
	defer passes.Stop()
	for ctx.Err() == nil {
		l.pass()
		<-passes.C
	}

	l.unparkSome(int(l.parked.len))
	l.g.recorder.add(0, 0, check.Count(check.IssuedTickets, l.issued))
	for k := range l.clients {
		if unread := l.clients[k].unread; unread != nil {
			unread.close()
		}
	}
}

// post has the loop call f in its next pass. It may be called from any goroutine.
func (l *loop) post(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.inbox = append(l.inbox, f)
}

func (l *loop) pass() {
	now := time.Now()
	l.link = l.g.linkAt(now)
	l.refreshGateways(now)

	l.readSockets()
	if now.Sub(l.sweptAt) > l.g.net.Period {
		l.sweptAt = now
		l.requests.sweep()
	}
	l.emptyInbox()
	if now.Sub(l.parkedAt) > outcomesOver {
		l.unparkSome(unparkBatch)
	}

	for last := slotOf(now); l.fired < last; {
		l.fired++
		if due := l.schedule[l.fired]; due != nil {
			delete(l.schedule, l.fired)
			l.fire(due)
		}
	}
	l.wakeOverdue(max(slot, time.Since(now)))
	l.startJoining()
	l.startDials()
	l.flush()
}

func (l *loop) emptyInbox() {
	l.mu.Lock()
	tasks := l.inbox
	l.inbox = l.spare
	l.mu.Unlock()

	for _, task := range tasks {
		task()
		l.countTask()
	}
	clear(tasks)
	l.spare = tasks[:0]
}

func (l *loop) countTask() {
	l.tasks++
	if l.tasks >= readEvery {
		l.readSockets()
	}
}

func (l *loop) fire(due *timers) {
	for _, t := range due.calls {
		t.do(&l.clients[t.client])
		l.countTask()
	}
	for _, index := range due.wakes {
		switch c := &l.clients[index]; {
		case l.wakeAt[index] != l.fired:
		case c.parked != 0:
			l.overdue = append(l.overdue, index)
		default:
			l.step(c)
			l.countTask()
		}
	}
}

// wakeOverdue works for at most a given time. Every client's timer for its first claim fires within about a second, and
// opening all their outcomes can take longer. The few clients that have none, and must claim, would wait behind them.
func (l *loop) wakeOverdue(limit time.Duration) {
	for began := time.Now(); len(l.overdue) > 0 && time.Since(began) < limit; {
		c := &l.clients[l.overdue[0]]
		l.overdue = l.overdue[1:]
		l.unpark(c)
		l.step(c)
		l.countTask()
	}
}

func (l *loop) timersOf(slot int64) *timers {
	due := l.schedule[slot]
	if due == nil {
		due = new(timers)
		l.schedule[slot] = due
	}
	return due
}

func slotOf(t time.Time) int64 { return t.UnixNano() / int64(slot) }

// slotAfter is the first slot that is handled no earlier than t.
func (l *loop) slotAfter(t time.Time) int64 { return max(slotOf(t), l.fired) + 1 }

// at has the loop call f for a client at a time.
func (l *loop) at(t time.Time, c *client, f func(*client)) {
	due := l.timersOf(l.slotAfter(t))
	due.calls = append(due.calls, call{c.index, f})
}

func (l *loop) setTimer(c *client, t time.Time) {
	s := l.slotAfter(t)
	if s != l.wakeAt[c.index] {
		l.wakeAt[c.index] = s
		due := l.timersOf(s)
		due.wakes = append(due.wakes, c.index)
	}
}

// refreshGateways follows the cuts at once, and the editions about every second.
func (l *loop) refreshGateways(now time.Time) {
	if now.Sub(l.refreshedAt) > time.Second {
		l.refreshedAt = now
		// A later edition's machine may not be up yet, so the current one's address wins.
		var listed []string
		for _, e := range []*netconf.Edition{l.g.net.Newest(), l.g.net.Current()} {
			for k, node := range e.Nodes(1, netconf.Gateway) {
				if k == len(listed) {
					listed = append(listed, "")
				}
				if node.Address != "" {
					listed[k] = node.Address
				}
			}
		}
		for k, address := range listed {
			l.resolve(k, address)
		}
	}

	for k := range l.gateways {
		g := &l.gateways[k]
		g.cutTo, g.cutFrom = l.g.gate.Cut(g.listed)
	}
}

func (l *loop) resolve(gateway int, address string) {
	if gateway == len(l.gateways) {
		l.gateways = append(l.gateways, gatewayAddress{})
	}
	if address == "" || address == l.gateways[gateway].listed {
		return
	}
	found, err := net.ResolveUDPAddr("udp", address)
	if err == nil {
		resolved := netip.AddrPortFrom(found.AddrPort().Addr().Unmap(), uint16(found.Port))
		l.gateways[gateway] = gatewayAddress{listed: address, resolved: resolved}
		l.gatewayAt[resolved] = uint16(gateway)
	}
}
