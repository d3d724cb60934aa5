package sim

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	mrand "math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/entry"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/replica"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/worker"
)

const period = 30 * time.Second

// A world is one simulated network. Its lock guards everything in it.
type world struct {
	ctx      context.Context
	net      *netconf.Network
	founders *nt.Founders
	running  sync.WaitGroup

	mu      sync.Mutex
	changed chan struct{}
	seed    uint64
	random  *mrand.Rand
	streams map[string]int // how many each party has been given; see randomness
	nodes   map[netconf.ID]*node
	hosts   map[string]netconf.ID // by name
	cuts    map[*cut]bool
	ledgers [onion.Positions]records
	trace   []string
	traffic map[string]traffic // by route; nil unless a test is counting
	// boardCalls counts the calls for leaves and past outcomes that gateways have made.
	boardCalls  int
	gateways    gatewayLimits
	commitsKept int
	earlyFrom   int
	flooded     bool // the schedule has a flood
	udp         datagramNetwork
	pingsPass   bool                // answers to pings are never held up by a cut
	budget      *budget             // nil if there is none; it never changes
	machines    map[[2]int]*machine // by position and index
	checker
}

// gatewayLimits replaces the defaults of every gateway, where it is not zero.
type gatewayLimits struct {
	connections int
	boardRoom   int64
}

// A node holds the state that survives a restart, and the current process.
type node struct {
	id        netconf.ID
	net       *netconf.Network // the configuration that this node knows
	process   *process         // nil while it is down
	machine   *machine         // nil without a budget
	files     map[string][]byte
	confirmed map[string]bool // the files that it was ever told were synced
	wiped     map[string]bool // the files that a fault removed, and that it has not synced since
	damaged   map[string]bool // the files that a fault changed, and that it has not synced since
	// unreadable is the files whose every read fails, as on a bad sector.
	unreadable map[string]bool
	// readsHang makes every read wait while it is set.
	readsHang atomic.Bool
	// writesHang does the same for writes.
	writesHang atomic.Bool
	// missesReplicas makes its calls to the replicas end without an answer, although it still answers theirs.
	missesReplicas atomic.Bool

	paused, slow int // faults in force
	flaky, full  int
	skew         time.Duration
	syncBlocked  bool // its configuration sync fails, though its other calls succeed
	// replyRoom, if not zero, is how many replies it stores before it calls its disk full.
	replyRoom int
	// losesNextWrite makes the next durable write fail with no effect.
	losesNextWrite bool
	// onWrite, if set, crashes the node in the middle of its next durable write.
	onWrite func()
	// recorder, if set, is given to the node's next process.
	recorder *health.Recorder
}

// A process is one incarnation of a node. Once its context has ended, nothing that it
// does has any effect.
type process struct {
	*node
	w         *world
	ctx       context.Context
	kill      context.CancelFunc
	handler   http.Handler
	clients   chan net.Conn
	datagrams chan arrival
	joined    bool // the replica's ledger has rejoined
	// signal, once closed, ends a gateway when that costs no client its round. Other roles have none.
	signal chan struct{}

	// These are for a budget.
	used   float64                  // seconds of processor time
	peeled map[string]chan struct{} // by cell.step; each is closed once that is paid for
	kernel *gatewayKernel
}

// A cut blocks traffic in one direction. The zero ID means the clients.
type cut struct {
	blocks func(from, to netconf.ID) bool
}

func newWorld(ctx context.Context, s schedule) *world {
	d := netconf.Configuration{Name: "sim", Genesis: time.Now(), Period: cmp.Or(s.period, period), Noise: noise.MinMean, Capacity: cmp.Or(s.capacity, 100)}
	if s.commitsKept > 0 {
		d.Retention = d.Period
	}
	nodes := func(n int) []netconf.Node {
		list := make([]netconf.Node, n)
		for k := range list {
			list[k].Address = fmt.Sprintf("machine%d:1", k)
		}
		return list
	}
	replicas := slices.Repeat([]netconf.Node{{Address: "replica:1", Ledger: "replica:2"}}, cmp.Or(s.replicas, netconf.MinReplicas))
	for p := range onion.Positions {
		d.Positions = append(d.Positions, netconf.Position{Shards: s.shards[p], Replicas: replicas, Workers: nodes(s.machines[p])})
	}
	d.Positions[0].Gateways = nodes(s.machines[0])
	for p := 1; p <= onion.Positions; p++ {
		for _, role := range []netconf.Role{netconf.Replica, netconf.Worker, netconf.Gateway} {
			for k := range d.Nodes(p, role) {
				d.Nodes(p, role)[k].Zone = s.zoneOf(netconf.ID{Position: p, Role: role, Index: k})
			}
		}
	}
	n, founders, err := nt.Fresh(d, time.Now())
	if err != nil {
		panic(err)
	}
	w := &world{
		ctx: ctx, net: n, founders: founders, changed: make(chan struct{}), random: mrand.New(mrand.NewPCG(s.seed, 1)),
		nodes: map[netconf.ID]*node{}, hosts: map[string]netconf.ID{}, cuts: map[*cut]bool{}, checker: newChecker(), gateways: s.gateways,
		udp: newDatagramNetwork(s.datagrams), commitsKept: s.commitsKept, seed: s.seed, streams: map[string]int{},
	}
	w.flooded = s.flood > 0
	w.earlyFrom = s.earlyFrom
	w.budget = s.budget
	w.machines = map[[2]int]*machine{}
	for i := range w.ledgers {
		w.ledgers[i].values = map[key][]byte{}
	}
	w.change(w.addNodes)
	return w
}

// addNodes starts the listed nodes that are new, with an empty disk.
func (w *world) addNodes() {
	for p := 1; p <= onion.Positions; p++ {
		for _, role := range []netconf.Role{netconf.Replica, netconf.Worker, netconf.Gateway} {
			for _, id := range w.net.All(p, role) {
				if w.nodes[id] == nil {
					known := nt.Must(netconf.Parse(w.net.Text()))
					w.nodes[id] = &node{id: id, net: known, files: map[string][]byte{}, confirmed: map[string]bool{}, wiped: map[string]bool{}, damaged: map[string]bool{}}
					w.nodes[id].machine = w.machineOf(id)
					w.hosts[id.String()] = id
					w.start(w.nodes[id])
				}
			}
		}
	}
}

// do runs f under the lock.
func (w *world) do(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

// change is like do, and also wakes the goroutines that wait in await.
func (w *world) change(f func()) {
	w.do(func() {
		f()
		w.wake()
	})
}

// each calls change for every node.
func (w *world) each(f func(*node)) {
	w.change(func() {
		for _, n := range w.nodes {
			f(n)
		}
	})
}

func (w *world) wake() {
	w.rejoin()
	close(w.changed)
	w.changed = make(chan struct{})
}

// await returns nil once ready, which runs under the lock, reports true.
func (w *world) await(ctx context.Context, ready func() bool) error {
	for ctx.Err() == nil {
		w.mu.Lock()
		ok, changed := ready(), w.changed
		w.mu.Unlock()
		if ok {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// upTo draws a random duration. The caller must hold the lock, as for every method
// that takes no context.
func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.random.Int64N(int64(d))) }

func (w *world) tell(format string, args ...any) {
	w.trace = append(w.trace, fmt.Sprintf("%8.3f ", time.Since(w.net.Genesis).Seconds())+fmt.Sprintf(format, args...))
}

// Write receives the nodes' logs.
func (w *world) Write(line []byte) (int, error) {
	_, text, _ := strings.Cut(strings.TrimSpace(string(line)), " ")
	w.do(func() { w.tell("%s", text) })
	return len(line), nil
}

func (w *world) start(n *node) {
	if n.process != nil {
		return
	}
	p := &process{node: n, w: w, clients: make(chan net.Conn, 256), datagrams: make(chan arrival, 1024), peeled: map[string]chan struct{}{}}
	p.ctx, p.kill = context.WithCancel(w.ctx)
	n.process = p
	client, log := rpc.NewClient(p), slog.New(slog.NewTextHandler(w, nil)).With("node", n.id.String())
	switch n.id.Role {
	case netconf.Replica:
		r := replica.New(replica.Config{
			Net: n.net, Self: n.id, Signing: w.founders.Signing(n.id.Position), Ledger: ledgerOf{p}, Client: client,
			Disk: diskOf{p}, Random: w.randomness(n.id), Wall: p.wall, Log: log, CatchUp: p.catchUp, EarlyFrom: w.earlyFrom, Recorder: n.recorder,
		})
		p.handler = r
		w.running.Go(func() { r.Run(p.ctx) })
	case netconf.Worker:
		k := worker.New(worker.Config{
			Net: n.net, Self: n.id, Client: client, Log: log, CatchUp: p.catchUp, Recorder: n.recorder, Sleep: p.sleep, Multiply: p.multiply, Received: p.received,
			OpenStore: entry.Config{Disk: diskOf{p}, Boot: w.random.Uint64(), DiskIsFull: p.diskIsFull}.Open,
		})
		p.handler = k
		client.Shortcut(n.id, http.HandlerFunc(p.serveSelf))
		w.running.Go(func() { k.Run(p.ctx) })
	case netconf.Gateway:
		if time.Now().After(w.net.Genesis) {
			w.gatewayStarts[[2]int{int(w.net.RoundAt(time.Now())), n.id.Index}]++
		}
		cfg := gateway.Config{Net: n.net, Relay: relay.New(n.net, n.id, client), MaxConns: 100, Handshakes: 100, Log: log}
		cfg.MaxConns = max(cfg.MaxConns, w.gateways.connections)
		cfg.ExtraBoardRoom = w.gateways.boardRoom
		cfg.Self = n.id
		cfg.Recorder = n.recorder
		cfg.Disk = diskOf{p}
		cfg.Sockets = []gateway.Socket{socketOf{p}}
		if w.budget != nil {
			p.meterGateway(&cfg)
		}
		p.signal = make(chan struct{})
		cfg.Stop = p.signal
		w.running.Go(func() { gateway.Serve(p.ctx, cfg, listenerOf{p}) })
	}
}

func (w *world) stop(n *node) {
	if n.process != nil {
		n.process.kill()
		n.process, n.onWrite = nil, nil
	}
}

func (p *process) catchUp(ctx context.Context) { p.w.await(ctx, func() bool { return !p.syncBlocked }) }

func (p *process) wall() (now time.Time) {
	p.w.do(func() { now = time.Now().Add(p.skew) })
	return now
}

// sleep is a timer that fires late if the process is paused.
func (p *process) sleep(ctx context.Context, d time.Duration) bool {
	return sleep.For(ctx, d) && p.w.await(ctx, func() bool { return p.paused == 0 }) == nil
}

// work simulates the time that a process spends on a task. It waits for a pause to
// end, and fails if the process has died.
func (p *process) work(most time.Duration) error {
	var d time.Duration
	p.w.do(func() {
		if d = p.w.upTo(most); p.slow > 0 {
			d = 10 * (most + d) / 2
		}
	})
	sleep.For(p.ctx, d)
	return p.w.await(p.ctx, func() bool { return p.paused == 0 })
}
