package sim

// A schedule with a budget gives each machine cores and a link, and charges work to them. A machine has the worker,
// the gateway and the replica of one index. It is as large as a real one, and each simulated client stands for many.
// So whatever grows with the clients is charged many times: datagrams, clients' connections, and the onions in calls.
//
//	resource_test.go        how jobs share cores or a link
//	machine_test.go         the costs, the machines and their queues
//	machine_calls_test.go   calls between servers
//	machine_gateway_test.go a gateway's sockets, connections and processors
//	crowd_test.go           the clients, and what they measure

import (
	"context"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A budget is what each machine has. Its figures are those of a real machine, and zero is no limit.
type budget struct {
	scale int           // the real clients that a simulated one stands for
	from  time.Duration // since genesis; until then nothing is charged, so that clients can get their tickets

	cores float64
	// gatewayCores, if it is set, gives each gateway cores of its own.
	gatewayCores float64
	// These are for each second, in each direction.
	mbit, packets float64
	// allPackets is for both directions together, as in a tunnel.
	allPackets float64

	paceDatagrams, paceWrites int // see gateway.Config
	// loss is the part of the clients' packets that is lost in each direction, for the whole run.
	loss float64
}

// referenceBudget is a machine of the reference cluster.
func referenceBudget(scale int) *budget {
	return &budget{scale: scale, cores: 4, mbit: 1000, packets: 220_000, paceDatagrams: 120_000, paceWrites: 12_600}
}

// The processor time of a real machine. It is from profiles of bench, with IFMA.
const (
	readCost    = 6 * time.Microsecond // for a datagram
	uploadCost  = 6 * time.Microsecond // more, if that is an upload
	writeCost   = 7 * time.Microsecond
	messageCost = 24 * time.Microsecond // on a client's connection, in either direction
	helloCost   = 200 * time.Microsecond
	acceptCost  = 40 * time.Microsecond
	tlsCost     = 700 * time.Microsecond
	peelCost    = 12 * time.Microsecond // for an onion
	logCost     = 4 * time.Microsecond  // for each copy of an onion in an intake log
	callCost    = 30 * time.Microsecond // at each end
	byteCost    = 1.4e-9                // seconds, at each end of a call

	// turn is how long a job keeps a core that others wait for.
	turn = 10 * time.Millisecond
)

const (
	// linkQueue is the real packets that wait for a link, in each direction.
	linkQueue = 30_000
	// datagramWeight lets datagrams take nearly all of a full link, since TCP slows down for them.
	datagramWeight = 200
	// frameSize is what Ethernet, IP and UDP or TCP add to a packet, and segmentSize is the most data in one.
	frameSize   = 54
	segmentSize = 9000
	// retransmitTimeout is TCP's shortest. It doubles with each loss.
	retransmitTimeout = 200 * time.Millisecond
)

// A machine outlasts its processes. The world's lock guards it.
type machine struct {
	cores, gatewayCores *resource // the same, unless the budget says otherwise
	in, out             link
	// narrow, if it is set, also limits the bytes of the calls and answers that throughNarrow picks. Its queue is hidden.
	narrow        *resource
	throughNarrow func(from, to netconf.ID) bool
}

// A link is one direction of a machine's network interface.
type link struct {
	w                   *world
	bytes, packets, all *resource
	queue               []queuedDatagram // the first is being sent
	room                int
	dropped             uint64
	carried             struct{ bytes, packets float64 }
}

type queuedDatagram struct {
	size int
	sent func()
}

// metered reports whether work is being charged.
func (w *world) metered() bool { return w.budget != nil && time.Since(w.net.Genesis) >= w.budget.from }

// many returns the seconds that a cost takes for all the clients that one stands for.
func (b *budget) many(cost time.Duration) float64 { return cost.Seconds() * float64(b.scale) }

// machineOf returns nil if there is no budget.
func (w *world) machineOf(id netconf.ID) *machine {
	b := w.budget
	at := [2]int{id.Position, id.Index}
	if b == nil || w.machines[at] != nil {
		return w.machines[at]
	}

	m := &machine{cores: w.newResource(b.cores)}
	m.gatewayCores = m.cores
	if b.gatewayCores > 0 {
		m.gatewayCores = w.newResource(b.gatewayCores)
	}
	all := w.newResource(b.allPackets)
	for _, l := range []*link{&m.in, &m.out} {
		*l = link{w: w, bytes: w.newResource(b.mbit * 1e6 / 8), packets: w.newResource(b.packets), all: all, room: max(linkQueue/b.scale, 8)}
	}
	m.out.room += gatewayBatch // a real queue holds any batch
	w.machines[at] = m
	return m
}

func (n *node) cores() *resource {
	if n.id.Role == netconf.Gateway {
		return n.machine.gatewayCores
	}
	return n.machine.cores
}

// slowDown applies a fault that narrows or throttles machines, or with by = -1 undoes it.
func (w *world) slowDown(f fault, by int) {
	affected := map[*resource]bool{}
	for _, id := range f.who {
		n := w.nodes[id]
		if f.what == "throttle" {
			affected[n.cores()] = true
			continue
		}
		for _, l := range []*link{&n.machine.in, &n.machine.out} {
			for _, d := range l.demands(0, 0, 0) {
				affected[d.on] = true
			}
		}
	}

	for r := range affected {
		if by > 0 {
			r.scale(1 / f.factor)
		} else {
			r.scale(f.factor)
		}
	}
}

// computing is a demand for a process's cores.
func (p *process) computing(seconds float64) demand {
	return demand{on: p.cores(), seconds: seconds, weight: 1, used: &p.used}
}

// demands is what real packets take of a link. Its resources count bytes and packets in place of seconds.
func (l *link) demands(bytes, packets, weight float64) []demand {
	return []demand{
		{on: l.bytes, seconds: bytes + packets*frameSize, weight: weight, used: &l.carried.bytes},
		{on: l.packets, seconds: packets, weight: weight, used: &l.carried.packets},
		{on: l.all, seconds: packets, weight: weight},
	}
}

// stream is what real bytes take of a link, in one TCP connection.
func (l *link) stream(bytes float64) []demand { return l.demands(bytes, bytes/segmentSize, 1) }

// forEachClient is what a simulated client's packets take of a link.
func (l *link) forEachClient(bytes, packets int, weight float64) []demand {
	scale := l.w.budget.scale
	return l.demands(float64(bytes*scale), float64(packets*scale), weight)
}

// send queues a datagram, and calls sent once it has crossed the link. A full queue drops it.
func (l *link) send(size int, sent func()) {
	switch {
	case !l.w.metered():
		sent()
	case len(l.queue) >= l.room:
		l.dropped++
	default:
		l.queue = append(l.queue, queuedDatagram{size, sent})
		if len(l.queue) == 1 {
			l.sendFirst()
		}
	}
}

func (l *link) sendFirst() {
	first := l.queue[0]
	l.w.begin(func() {
		l.queue = l.queue[1:]
		if len(l.queue) > 0 {
			l.sendFirst()
		}
		first.sent()
	}, l.forEachClient(first.size, 1, datagramWeight)...)
}

// backlog is the datagrams that really wait. A few come together by chance, which real ones, being far smaller, would not.
func (l *link) backlog() int { return max(len(l.queue)-3, 0) }

// delay is how long the backlog takes to leave.
func (l *link) delay() time.Duration {
	if l.backlog() == 0 {
		return 0
	}
	var longest float64
	for _, d := range l.forEachClient(l.queue[0].size, 1, 0) {
		if d.on != nil {
			longest = max(longest, d.seconds/d.on.rate)
		}
	}
	return seconds(longest * float64(min(l.backlog(), linkQueue/l.w.budget.scale)))
}

// cross takes a TCP segment through the links' queues. It is sent again while one of them is full, or by the chance of loss.
func (w *world) cross(ctx context.Context, loss float64, links ...*link) error {
	for timeout := retransmitTimeout; ; timeout *= 2 {
		var delay time.Duration
		var lost bool
		w.do(func() {
			lost = loss > 0 && w.random.Float64() < loss
			for _, l := range links {
				delay += l.delay()
				lost = lost || len(l.queue) >= l.room
			}
		})
		if lost {
			delay = timeout
		}
		if delay > 0 {
			sleep.For(ctx, delay)
		}
		if !lost || ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// losesDatagram draws the budget's loss.
func (w *world) losesDatagram() bool { return w.metered() && w.random.Float64() < w.budget.loss }
