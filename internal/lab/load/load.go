// Package load is the load generator. It simulates a range of a workload's clients with real onions,
// and records what each of them sends and receives. Package check evaluates the record.
//
// It keeps its schedule whatever the servers do. Each round is a pipeline:
//
//  1. Wait for the last round's replies, so as not to take processors from the
//     servers while they are timed; but no longer than the schedule allows.
//  2. Builders, in parallel, wrap a chunk of onions at a time, earliest first.
//  3. A goroutine for each chunk sleeps until it is due, and sends it.
//  4. Outcomes are stamped as they arrive, and opened when they have stopped coming.
//
// Every client is the real client's state machine, on either transport (client.go). Thousands
// of them share the goroutine and the UDP sockets of one event loop (loop.go).
package load

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/netip"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/client/websocket"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/proxy/netem"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A Spec configures one generator. A run consists of generators, on any number of hosts, that have the
// same Workload and First and a different range of clients each.
type Spec struct {
	Workload workload.Workload
	Network  string // the description's file
	Gateway  string // the node file of the gateway to play, if the workload is direct
	Records  string // the folder of the record; none is kept if empty

	From, To int           // the clients, To excluded
	First    uint64        // the first round, warm-up included
	Connect  time.Duration // the time over which connections are opened
	Builders int           // processors to build onions on
	Sources  netip.Prefix  // the clients' addresses; see Sources
	WebRoot  []byte        // see cluster.Cluster.WebRoot

	// Patience is for how long after the last deadline clients that lack an outcome go on claiming, if that is
	// longer than they would anyway. A generator that is owed nothing does not wait for it.
	Patience time.Duration

	Gates  string // the file that lists the gateways that are cut off; see netem.Gate
	Halves bool   // report when half of a round is sent, and half replied to

	ownProcess bool // the generator may control the garbage collector
}

// Measured is the run's first round after the warm-up.
func (s Spec) Measured() uint64 { return s.First + uint64(s.Workload.Warmup) }

// Last is the run's last round.
func (s Spec) Last() uint64 { return s.Measured() + uint64(s.Workload.Rounds) - 1 }

// FirstUpload is when the first of the run's clients is due to send.
func (s Spec) FirstUpload(n *netconf.Network) time.Time {
	return n.Deadline(s.First).Add(time.Duration(s.traffic(s.First).Earliest() * float64(n.Period)))
}

// GivesUp is when a generator that began to wait at some time stops waiting for outcomes and boards.
func (s Spec) GivesUp(n *netconf.Network, began time.Time) time.Time {
	return later(began.Add(max(2*n.Period, 10*time.Second)), n.Deadline(s.Last()).Add(s.Patience))
}

// Covers describes, for the checker, the combined record of all of a run's generators.
func (s Spec) Covers(n *netconf.Network) check.Run {
	return check.Run{
		Clients:    s.Workload.Clients + s.floodClients(n),
		First:      s.First,
		Last:       s.Last(),
		Deadline:   n.Deadline,
		MaxFakes:   onion.Positions * n.Newest().Distribution.K,
		MaxUploads: func(round uint64) int { return n.At(round).MaxUploads() },
		// With addresses of its own, a generator is on loopback.
		MayDuplicate: !s.Sources.IsValid(),
		Flooded:      func(round uint64) bool { return s.flooded(n, round) },
		Sending: func(round uint64) bool {
			t := s.traffic(round)
			return round >= s.Measured() && t.Sending*t.Connected > 0
		},
	}
}

func (s Spec) floodClients(n *netconf.Network) int {
	if !s.Prefixes().CanFlood() {
		return 0
	}
	return s.Workload.FloodClients(n.At(1).Capacity)
}

// flooded reports whether some gateway may be sent more than its quota of a round, by hostile
// clients or by an audience for which the workload's capacity has too little room.
func (s Spec) flooded(n *netconf.Network, round uint64) bool {
	t := s.traffic(round)
	audience := int(t.Connected * t.Sending * float64(s.Workload.Uploads()))
	if s.Workload.Capacity > 0 && s.Workload.Capacity < cluster.Capacity(audience) {
		return true
	}

	hostile := t.Hostile
	pinned := int(hostile.OneGateway * float64(s.Workload.Clients))
	return (hostile.Flood > 0 && s.floodClients(n) > 0) || pinned > n.At(round).GatewayQuota()
}

// perProcess is the most clients of one generator on any transport. It keeps each
// generator's heap, and so the pauses of its garbage collector, moderate.
const perProcess = 250_000

// Processes is how many generators a workload needs on a network of some capacity, if each may
// hold so many connections.
func Processes(w workload.Workload, capacity, connections int) int {
	clients := w.Clients + w.FloodClients(capacity)
	n := max((w.Sockets()-1)/connections+1, (clients-1)/perProcess+1)
	return min(n, w.Clients)
}

// A numbering relates a generator's own numbers for its clients, from 0, to those in
// the record. Its range of the workload's clients comes first, and then a proportional
// range of the flood clients.
type numbering struct {
	from, regular    int
	floodFrom, flood int // counted from the first flood client
	everyone         int // the workload's clients, after which the record numbers the flood's
}

func newNumbering(s Spec, n *netconf.Network) numbering {
	everyone := s.Workload.Clients
	flood := s.floodClients(n)
	floodFrom := s.From * flood / everyone
	return numbering{
		from:      s.From,
		regular:   s.To - s.From,
		floodFrom: floodFrom,
		flood:     s.To*flood/everyone - floodFrom,
		everyone:  everyone,
	}
}

func (n numbering) count() int { return n.regular + n.flood }

func (n numbering) inRecord(client int) int {
	if client < n.regular {
		return n.from + client
	}
	return n.everyone + n.floodFrom + client - n.regular
}

// Progress is one generator's summary of a round. It is only displayed; results come from the record.
type Progress struct {
	Round                  uint64
	Sent, Replied, Aborted int
	Latency                time.Duration // of the last outcome
	Half                   string        `json:",omitempty"` // if set, only Round and Half have a meaning
}

// A backend delivers onions to the network, and tells the recorder what happens.
type backend interface {
	// run returns when ctx has ended. If the load cannot go on, it ends ctx with stop, and says why.
	run(ctx context.Context, stop context.CancelFunc) error
	// arrange starts the connection changes that a round's plan asks for. It does not block.
	arrange(ctx context.Context, p *plan)
	// route waits for a round's keys, until ctx ends.
	route(ctx context.Context, round uint64) (*onion.Route, error)
	// shard is the one for which a client's onion should be built. Clients are numbered from 0.
	shard(p *plan, client int) uint16
	// send takes the onions of clients.
	send(ctx context.Context, p *plan, clients []int, onions []parcel)
	// collect is called after every on-time send has returned, and again after the late ones. When it
	// returns, their outcomes have been recorded or ctx has ended.
	collect(ctx context.Context, round uint64)
	// board waits for a round to end, and returns its whole board.
	board(ctx context.Context, round uint64, reader int) ([]byte, error)
}

// tick is the resolution of the upload schedule.
const tick = 25 * time.Millisecond

// stragglersDivisor gives the part of a period for which a generator that has all its replies
// stays idle, since other generators' may still be on their way.
const stragglersDivisor = 20

type generator struct {
	Spec
	webSockets websocket.Dialer
	numbers    numbering
	prefixes   workload.Prefixes
	net        *netconf.Network
	backend    backend
	recorder   *recorder
	maxChunk   int
	gate       *netem.Gate
	last       atomic.Pointer[roundInputs] // of the latest round that had keys
}

// A plan is one round of the workload.
type plan struct {
	workload.Traffic
	roundInputs
	round uint64
	board [onion.MailboxSize]byte
	parts []workload.Part // this generator's
	older *roundInputs    // an earlier round's, if any
	homes shardHomes

	turnover workload.Turnover

	// These are by client, and are filled in as the onions are built.
	keys  []onion.ReplyKeys
	heard []quote // empty unless the workload quotes
}

// Run plays every round of the spec, or stops early with ctx. It calls progress
// once a round, from any goroutine.
func Run(ctx context.Context, spec Spec, progress func(Progress)) error {
	n, err := netconf.Load(spec.Network)
	if err != nil {
		return err
	}
	g := &generator{Spec: spec, net: n, numbers: newNumbering(spec, n), prefixes: spec.Prefixes(), maxChunk: 64}
	g.webSockets = spec.WebSocketDialer(n)
	g.recorder = newRecorder(spec, n, g.numbers)
	g.recorder.milestones = newMilestones(g, progress)
	watching, unwatch := context.WithCancel(ctx)
	defer unwatch()
	g.gate = netem.Follow(watching, spec.Gates)
	if spec.Workload.Direct {
		g.backend, err = newDirect(g)
	} else {
		g.backend, err = newClientPool(g)
	}
	if err != nil {
		return err
	}
	run, stop := context.WithCancel(ctx)
	var rounds sync.WaitGroup
	var running errgroup.Group
	running.Go(func() error { return g.backend.run(run, stop) })

	planner := workload.NewPlanner(spec.Workload, spec.From, spec.To)
	for round := spec.First; round <= spec.Last() && run.Err() == nil; round++ {
		p := &plan{round: round, Traffic: g.traffic(round), older: g.last.Load()}
		p.clients = spec.Workload.Clients
		p.unsealed = spec.Workload.IsLarge()
		p.turnover = spec.TurnoverIn(round)
		p.planned = planner.Next(p.Traffic)
		p.parts = g.ownParts(p)
		g.backend.arrange(run, p)
		g.recordDue(p)
		finished, finish := context.WithDeadline(run, g.at(round+1, min(g.traffic(round+1).Earliest(), -0.5)-0.1))
		rounds.Go(func() { g.readBoards(run, round) })
		rounds.Go(func() { g.watchForPause(run, round) })
		rounds.Go(func() {
			g.play(run, p)
			if p := g.recorder.finishRound(round); ctx.Err() == nil {
				progress(p)
			}
			sleep.For(finished, time.Until(later(time.Now(), n.Deadline(round)).Add(n.Period/stragglersDivisor)))
			finish()
		})
		g.awaitQuietly(finished, round)
	}
	// Stay for a whole last period, so that the servers' costs are those of a
	// steady round, and an outcome sent twice is still seen.
	sleep.For(run, time.Until(n.Prepare(spec.Last()+1).Add(time.Second/4)))
	giveUp := time.AfterFunc(time.Until(spec.GivesUp(n, time.Now())), stop)
	rounds.Wait()
	giveUp.Stop()
	stop()
	g.recorder.mark(0, 0, check.Stopped)
	if err := errors.Join(running.Wait(), g.recorder.close()); err != nil {
		return err
	}
	return ctx.Err()
}

// awaitQuietly returns when a round has finished. From just before its deadline it collects no
// garbage, since a collection takes a processor from the servers for about a second.
func (g *generator) awaitQuietly(finished context.Context, round uint64) {
	if g.ownProcess && sleep.For(finished, time.Until(g.at(round, -0.02))) {
		percent := debug.SetGCPercent(-1)
		defer debug.SetGCPercent(percent)
	}
	<-finished.Done()
}

// ownParts lists what each of this generator's clients does in a round.
func (g *generator) ownParts(p *plan) []workload.Part {
	parts := slices.Grow(p.planned.Range(g.From, g.To), g.numbers.flood)
	most := g.Workload.Most(func(t workload.Traffic) float64 { return t.Hostile.Flood })
	for k := range g.numbers.flood {
		parts = append(parts, p.FloodPart(g.numbers.floodFrom+k, most))
	}
	return parts
}

// recordDue records who should be in a round. Nothing that the servers do can change that.
func (g *generator) recordDue(p *plan) {
	for client, part := range p.parts {
		inTime := part.Due+p.group(part).Withhold < 0
		if part.Act != workload.Silent && !part.Hostile() && inTime && !g.turn(p.turnover, client).Happens() {
			g.recorder.add(p.round, client, check.Event{Kind: check.Due})
		}
	}
}

// counted is a round's number in the workload, from 1 after the warm-up.
func (s Spec) counted(round uint64) int { return int(round-s.First) - s.Workload.Warmup + 1 }

func (s Spec) traffic(round uint64) workload.Traffic {
	t := s.Workload.At(s.counted(round))
	if s.Workload.Direct {
		t, _ = t.WithoutConnections()
	}
	return t
}

// at is a time given in periods from a round's deadline.
func (g *generator) at(round uint64, periods float64) time.Time {
	return g.net.Deadline(round).Add(time.Duration(periods * float64(g.net.Period)))
}

// play returns when each of the round's onions has had its answer.
func (g *generator) play(ctx context.Context, p *plan) {
	open, cancel := context.WithDeadline(ctx, g.net.Deadline(p.round))
	defer cancel()
	route, err := g.backend.route(open, p.round)
	if err != nil {
		return // the record shows a round in which nobody could send
	}
	p.setRoute(g.Workload.Seed, route)
	p.board = route.Board()
	g.last.Store(new(p.roundInputs))
	p.homes = newShardHomes(g.net.At(p.round))
	p.keys = g.recorder.begin(p.round)
	p.heard = make([]quote, len(g.recorder.quotes))
	chunks := g.chunks(p.parts)

	var next atomic.Int64
	var wg, late sync.WaitGroup
	for range max(g.Builders, 1) {
		wg.Go(func() {
			b := newBuilder(g)
			for k := next.Add(1); int(k) <= len(chunks) && ctx.Err() == nil; k = next.Add(1) {
				clients := chunks[k-1]
				due := g.at(p.round, p.parts[clients[0]].Due)
				onions := b.build(p, clients, due)
				senders := &wg
				if !due.Before(g.net.Deadline(p.round)) {
					senders = &late
				}
				senders.Go(func() {
					sleep.For(ctx, time.Until(due))
					g.backend.send(ctx, p, clients, onions)
				})
			}
		})
	}
	wg.Wait()
	g.backend.collect(ctx, p.round)
	late.Wait()
	g.backend.collect(ctx, p.round)
}

// chunks lists the clients that send, earliest first. A chunk is due within one
// tick, and on one side of the deadline.
func (g *generator) chunks(parts []workload.Part) (chunks [][]int) {
	senders := make([]int, 0, len(parts))
	for c := range parts {
		if parts[c].Act != workload.Silent {
			senders = append(senders, c)
		}
	}
	slices.SortFunc(senders, func(a, b int) int { return cmp.Compare(parts[a].Due, parts[b].Due) })
	slot := func(c int) float64 { return math.Floor(parts[c].Due * float64(g.net.Period) / float64(tick)) }
	for len(senders) > 0 {
		n := 1
		for n < min(len(senders), g.maxChunk) && slot(senders[n]) == slot(senders[0]) {
			n++
		}
		chunks, senders = append(chunks, senders[:n]), senders[n:]
	}
	return chunks
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
