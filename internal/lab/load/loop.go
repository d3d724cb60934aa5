package load

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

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
//  1. reads every waiting datagram, and finds its client by the request ID;
//  2. does the work in its inbox, which has new onions and the frames of TLS connections;
//  3. fires the timers that are due, which is therefore never for lack of reading;
//  4. starts queued handshakes, and sends the datagrams that it has gathered.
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
	// maxRequest is the room for a request, on either transport.
	maxRequest = wire.HeaderSize + ticket.MaxSize
	// readEvery is how many tasks or timers a pass handles before it reads the sockets again,
	// so that the answers to a long burst of requests do not overflow them.
	readEvery = 1024

	// outcomesOver is the silence after which parked outcomes are decrypted, and
	// unparkBatch is how many of them one pass takes.
	outcomesOver = 500 * time.Millisecond
	unparkBatch  = 4096
)

// outcomeSize is the length of a response that holds an Outcome. No other has it.
var outcomeSize = ticket.ResponseOverhead + wire.Size(wire.Outcome{})

type loop struct {
	g    *generator
	pool *clientPool
	ctx  context.Context // of run

	mu    sync.Mutex // guards only the inbox
	inbox []func()
	spare []func() // the next inbox

	clients  []client
	schedule map[int64][]timer // by slot
	// wakeAt has the slot of each client's timer; its earlier entries in the schedule are stale. Most are,
	// so this is kept apart from the clients, where it stays in the cache.
	wakeAt []int64
	fired  int64 // the last slot that has been handled
	tasks  int   // handled since the sockets were last read

	sockets  []*udpSocket
	outbox   [][]packet // by socket
	arena    []byte     // holds the outbox's data
	link     workload.ClientsLink
	slowRate int // in bytes a period
	accounts accounts

	gateways    []gatewayAddress
	refreshedAt time.Time
	announced   [4]netconf.Announcement // those last verified, by round modulo the length

	requests requestLog
	repeats  repeats

	parked     []parkedOutcome
	parkedData []byte
	unparked   int // the parked outcomes before this one have been handled
	parkedAt   time.Time

	greetings []*connection // dials that wait for the issuer
	issued    int64

	dials, floodDials           []*connection
	connections, maxConnections int
	dropped                     map[int32][]uint64 // by client, the rounds since whose churn it has not connected
}

// A timer calls do, or if that is nil wakes a client's machine.
type timer struct {
	client int32
	do     func()
}

type parkedOutcome struct {
	at       int64 // Unix nanoseconds
	client   int32
	previous int32 // the same client's, from 1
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
		g:        g,
		pool:     pool,
		clients:  make([]client, (g.numbers.count()-n+loops-1)/loops),
		schedule: map[int64][]timer{},
		fired:    slotOf(time.Now()),
		arena:    make([]byte, 0, 4*udpBatch*maxRequest),
		dropped:  map[int32][]uint64{},
	}
	l.wakeAt = make([]int64, len(l.clients))
	for k := range l.clients {
		l.clients[k].index = int32(k)
		l.clients[k].number = int32(k*loops + n)
	}

	// These are touched now, or their page faults would be counted in the servers' latency.
	l.parked = slices.Repeat([]parkedOutcome{{client: -1}}, 2*len(l.clients))[:0]
	l.parkedData = slices.Repeat([]byte{1}, 2*len(l.clients)*outcomeSize)[:0]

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
		s, err := openUDP(ipv6, scratch)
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

	l.unparkSome(len(l.parked))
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
	l.requests.forget(now.Add(-l.g.requestsKept()))

	l.readSockets()
	l.emptyInbox()
	if now.Sub(l.parkedAt) > outcomesOver {
		l.unparkSome(unparkBatch)
	}

	for last := slotOf(now); l.fired < last; {
		l.fired++
		timers := l.schedule[l.fired]
		delete(l.schedule, l.fired)
		for _, t := range timers {
			l.fire(t)
			l.countTask()
		}
	}
	l.startGreetings()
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

func (l *loop) fire(t timer) {
	if t.do != nil {
		t.do()
		return
	}
	if l.wakeAt[t.client] == l.fired {
		c := &l.clients[t.client]
		l.unpark(c)
		l.step(c)
	}
}

func slotOf(t time.Time) int64 { return t.UnixNano() / int64(slot) }

// slotAfter is the first slot that is handled no earlier than t.
func (l *loop) slotAfter(t time.Time) int64 { return max(slotOf(t), l.fired) + 1 }

// at has the loop call f at a time.
func (l *loop) at(t time.Time, f func()) {
	s := l.slotAfter(t)
	l.schedule[s] = append(l.schedule[s], timer{do: f})
}

func (l *loop) setTimer(c *client, t time.Time) {
	s := l.slotAfter(t)
	if s != l.wakeAt[c.index] {
		l.wakeAt[c.index] = s
		l.schedule[s] = append(l.schedule[s], timer{client: c.index})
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
	}
}

// verified checks an announcement. Nearly all have been seen before.
func (l *loop) verified(a *netconf.Announcement) bool {
	known := &l.announced[a.Keys.Round%uint64(len(l.announced))]
	if *a == *known {
		return true
	}
	if _, err := l.pool.verify(*a); err != nil {
		return false
	}
	*known = *a
	return true
}

// buffer returns room for one request, which must be sent or passed to transmit before the next call.
func (l *loop) buffer() []byte {
	if cap(l.arena)-len(l.arena) < maxRequest+ticket.MaxSize { // the machine uses the rest as scratch space
		l.flush()
	}
	start := len(l.arena)
	l.arena = l.arena[:start+maxRequest]
	return l.arena[start:start]
}

// transmit puts a datagram on the emulated link.
func (l *loop) transmit(c *client, socket, gateway int, data []byte) {
	c.account.addDatagram(data)
	source := l.source(c)
	if l.link == (workload.ClientsLink{}) {
		l.enqueue(socket, gateway, source, data)
		return
	}

	now := time.Now()
	kept := slices.Clone(data)
	for _, delay := range transit(l.link, new([2]time.Duration)) {
		// A timer is half a slot late on average.
		l.at(now.Add(max(delay-slot/2, 0)), func() { l.enqueue(socket, gateway, source, kept) })
	}
}

func (l *loop) enqueue(socket, gateway int, source netip.Addr, data []byte) {
	if gateway >= len(l.gateways) || l.gateways[gateway].cutTo || !l.gateways[gateway].resolved.IsValid() {
		return
	}
	l.outbox[socket] = append(l.outbox[socket], packet{data: data, peer: l.gateways[gateway].resolved, source: source})
}

func (l *loop) flush() {
	for k, packets := range l.outbox {
		l.sockets[k].send(packets)
		l.outbox[k] = packets[:0]
	}
	l.arena = l.arena[:0]
}

func (l *loop) readSockets() {
	l.tasks = 0
	for k, s := range l.sockets {
		s.receive(func(p packet) { l.receive(k, p) })
	}
}

// receive takes a packet off the emulated link.
func (l *loop) receive(socket int, p packet) {
	id, err := ticket.RequestIDOf(p.data)
	index := clientOf(id)
	if err != nil || index >= len(l.clients) || l.cutFrom(p.peer) {
		return
	}
	c := &l.clients[index]

	var reading time.Duration
	if c.slow && len(p.data) == outcomeSize {
		reading = l.g.net.Period * time.Duration(len(p.data)) / time.Duration(l.slowRate)
	}
	if l.link == (workload.ClientsLink{}) && reading == 0 {
		l.arrive(c, socket, p.data, p.at)
		return
	}

	for _, delay := range transit(l.link, new([2]time.Duration)) {
		data := slices.Clone(p.data)
		at := p.at.Add(delay + reading)
		l.at(at, func() { l.arrive(c, socket, data, at) })
	}
}

func (l *loop) cutFrom(peer netip.AddrPort) bool {
	return l.g.gate != nil && slices.ContainsFunc(l.gateways, func(g gatewayAddress) bool { return g.cutFrom && g.resolved == peer })
}

// arrive handles a datagram that has reached one of a client's ports.
func (l *loop) arrive(c *client, socket int, data []byte, at time.Time) {
	c.account.addDatagram(data)
	if socket != l.socketOf(c) {
		// It is for a port that the client has left, unless it answers a raw request.
		l.openForRecord(c, data, at, true)
		return
	}
	l.takeResponse(c, data, at)
}

// takeResponse parks a response if it is an outcome, and otherwise handles it.
func (l *loop) takeResponse(c *client, data []byte, at time.Time) {
	// A fault may be waiting for the moment at which half of the replies have come.
	if len(data) != outcomeSize || l.g.Halves {
		l.unpark(c)
		l.open(c, data, at)
		l.step(c)
		return
	}

	l.parked = append(l.parked, parkedOutcome{at: at.UnixNano(), client: c.index, previous: c.parked})
	l.parkedData = append(l.parkedData, data...)
	l.parkedAt = later(l.parkedAt, at)
	c.parked = int32(len(l.parked))
}

// unpark handles a client's parked outcomes, in order. The caller must then call step, or
// leave the client's timer as it is.
func (l *loop) unpark(c *client) {
	var handle func(k int32)
	handle = func(k int32) {
		if k == 0 {
			return
		}
		p := l.parked[k-1]
		handle(p.previous)
		l.open(c, l.parkedData[int(k-1)*outcomeSize:][:outcomeSize], time.Unix(0, p.at))
	}
	handle(c.parked)
	c.parked = 0
}

func (l *loop) unparkSome(most int) {
	for ; l.unparked < len(l.parked) && most > 0; most-- {
		c := &l.clients[l.parked[l.unparked].client]
		l.unparked++
		if c.parked != 0 {
			l.unpark(c)
			l.step(c)
		}
	}

	if l.unparked == len(l.parked) {
		l.parked = l.parked[:0]
		l.parkedData = l.parkedData[:0]
		l.unparked = 0
	}
}

// open decrypts a response, and passes its frames to the machine.
func (l *loop) open(c *client, data []byte, at time.Time) {
	if !c.started {
		l.openForRecord(c, data, at, false)
		return
	}
	frames, from, ok := c.machine.Open(at, data)
	if !ok {
		l.openForRecord(c, data, at, false)
		return
	}

	for len(frames) > 0 {
		f, rest, err := l.parse(frames)
		if err != nil {
			return
		}
		l.receiveFrame(c, &from, from.Gateway, f, at)
		frames = rest
	}
}

// openForRecord records the first frame of an answer that the machine does not read.
func (l *loop) openForRecord(c *client, data []byte, at time.Time, onlyRaw bool) {
	id, err := ticket.RequestIDOf(data)
	request := l.requests.find(id)
	if err != nil || request == nil || request.round == 0 {
		return
	}
	raw := request.stream >= rawStream
	if onlyRaw && !raw {
		return
	}
	frames, err := ticket.OpenResponse(data, &request.key, int(request.gateway))
	if err != nil {
		return
	}
	f, _, err := l.parse(frames)
	if err != nil {
		return
	}

	if raw {
		f = aboutRound(f, uint64(request.round))
	}
	l.record(c, int(request.stream), f, at, 0)
}

// aboutRound files the answer to a raw request under the round of its onion, whatever
// round the request named.
func aboutRound(f wire.Frame, round uint64) wire.Frame {
	switch f := f.(type) {
	case wire.Accepted:
		f.Round = round
		return f
	case wire.Refused:
		f.Round = round
		return f
	case wire.Outcome:
		f.Round = round
		return f
	}
	return f
}
