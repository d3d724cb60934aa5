// Package fault applies a workload's link conditions, clock skews and faults to a
// local cluster. It works from outside the nodes. Any fault
// that it cannot inject is reported as not run.
//
//	caller ─ netem (delay, cuts) ─ tap (between positions, or to skew a clock) ─ server
//
// The emulator listens at the addresses in the network configuration, and the servers
// listen at spare ones. Each node connects from an IP address of its own, by which the
// emulator identifies it. Clients reach the gateways directly; see netem.Gate.
package fault

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/proxy/netem"
	"github.com/harborline/deaddrop/internal/lab/proxy/tap"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/api"
)

// HasProxies reports whether proxies can be installed. They need more than one
// loopback address.
const HasProxies = runtime.GOOS == "linux"

// An Injector injects faults into a cluster.
type Injector struct {
	// Gates is the file that the clients' netem.Gate must follow, if any.
	Gates string

	cluster  *cluster.Cluster
	workload workload.Workload
	faults   []workload.Fault
	dir      string
	victims  map[netconf.ID]*victim
	stages   *stages

	network  *netem.Emulator
	recorder *tap.Recorder
	stop     context.CancelFunc
	serving  sync.WaitGroup

	mu       sync.Mutex
	skews    map[netconf.ID]time.Duration
	behind   time.Duration
	tampers  map[*tamper]bool
	outcomes []Outcome
}

// Install puts proxies into a cluster that has not started. They record the traffic
// between positions in the folder records. The caller must call Close.
func Install(c *cluster.Cluster, w workload.Workload, records string) (*Injector, error) {
	b := &Injector{
		cluster: c, workload: w, faults: w.Schedule(), dir: filepath.Dir(c.NetworkFile), stages: newStages(c.Net),
		victims: map[netconf.ID]*victim{}, skews: map[netconf.ID]time.Duration{}, tampers: map[*tamper]bool{},
		network: netem.New(netem.Conditions{Delay: w.Links.Delay, Jitter: w.Links.Jitter, BytesPerSecond: w.Links.Mbit * 1e6 / 8}),
	}
	for _, n := range c.Nodes() {
		b.victims[n.ID] = &victim{Node: n}
	}
	for _, s := range w.Skews {
		for _, p := range s.Position.List() {
			b.skew(netconf.ID{Position: p, Role: netconf.Replica, Index: s.Replica}, s.By)
		}
	}
	if b.Watches() && b.any(func(f workload.Fault) bool {
		return f.Position[0] == 1 && (f.What.Cuts() || f.What == workload.PowerLoss)
	}) {
		b.Gates = filepath.Join(b.dir, "gates")
	}
	var err error
	if b.recorder, err = tap.NewRecorder(records, "injector"); err != nil {
		return nil, err
	}
	b.recorder.Progress = b.stages.passed
	ctx, stop := context.WithCancel(context.Background())
	b.stop = stop
	if b.Watches() {
		if err := b.interpose(ctx); err != nil {
			b.Close()
			return nil, err
		}
	}
	return b, nil
}

// Watches reports whether proxies carry the servers' traffic, and record what passes between positions.
func (b *Injector) Watches() bool { return HasProxies && b.workload.NeedsProxies() }

func (b *Injector) any(is func(workload.Fault) bool) bool { return slices.ContainsFunc(b.faults, is) }

// Close removes the proxies, and returns nil only if their record is complete.
func (b *Injector) Close() error {
	b.stop()
	b.serving.Wait()
	return b.recorder.Close()
}

func (b *Injector) interpose(ctx context.Context) error {
	callers := map[string]netconf.ID{}
	var servers []*cluster.Node
	for p := 1; p <= onion.Positions; p++ {
		for _, role := range []netconf.Role{netconf.Replica, netconf.Worker, netconf.Gateway, netconf.Table} {
			for _, id := range b.cluster.Net.All(p, role) {
				n := b.cluster.Node(id)
				if err := n.OwnSource(len(callers)); err != nil {
					return err
				}
				callers[n.File.Source] = id
				if role == netconf.Replica || role == netconf.Worker {
					servers = append(servers, n)
				} else if err := n.Save(); err != nil { // an external gateway is never started
					return err
				}
			}
		}
	}
	for _, n := range servers {
		if err := b.front(ctx, n, callers); err != nil {
			return err
		}
	}
	return nil
}

// front puts the emulator and a tap in front of one server.
func (b *Injector) front(ctx context.Context, n *cluster.Node, callers map[string]netconf.ID) (err error) {
	if n.File.Listen, err = n.SpareAddress(); err != nil {
		return err
	}
	tapped, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	t := &tap.Tap{Net: b.cluster.Net, Server: n.ID, Address: n.File.Listen, Identity: b.cluster.Identity, Modify: b.modify}
	b.serving.Go(func() { t.Serve(ctx, tapped) })
	_, skewed := b.skews[n.ID]
	if !skewed && n.ID.Role == netconf.Replica {
		skewed = b.any(func(f workload.Fault) bool { return f.What == workload.Skewed && f.Position[0] == n.ID.Position })
	}

	serve := func(public, own string, viaTap bool) error {
		l, err := n.Listen(public)
		if err != nil {
			return err
		}
		b.serving.Go(func() {
			b.network.Serve(ctx, l, n.ID, func(from net.Addr) (netconf.ID, string) {
				caller, known := callers[from.(*net.TCPAddr).IP.String()]
				switch {
				case !known: // the lab's own calls are never cut off
					return n.ID, own
				case viaTap && (skewed || caller.Position != n.ID.Position):
					return caller, tapped.Addr().String()
				}
				return caller, own
			})
		})
		return nil
	}
	if listed, _ := b.cluster.Net.Node(n.ID); listed.Ledger != "" {
		if n.File.LedgerListen, err = n.SpareAddress(); err != nil {
			return err
		}
		if err := serve(listed.Ledger, n.File.LedgerListen, false); err != nil {
			return err
		}
	}
	return serve(n.Address, n.File.Listen, true)
}

// A tamper is a fault that sends a position changed copies of its input.
type tamper struct {
	position int
	round    uint64
	sent     *Outcome // marked as not run until a changed copy is sent
}

func (b *Injector) modify(caller, server netconf.ID, resp *http.Response) error {
	if resp.Request.URL.Path == "/poll" {
		return tap.Rewrite(resp, func(body []byte) ([]byte, error) {
			var pulse api.PollAnswer
			if err := json.Unmarshal(body, &pulse); err != nil {
				return nil, err
			}
			b.mu.Lock()
			defer b.mu.Unlock()
			pulse.UnixNano += int64(b.skews[server])
			if pulse.Agreed != 0 { // or workers and gateways would never see the wrong clock
				pulse.Agreed += int64(b.skews[server])
			}
			return json.Marshal(pulse)
		})
	}
	piece, _ := tap.PieceOf(server, resp)
	change := piece.Kind == tap.Output && b.stages.whole(piece) && b.tampered(piece)
	if err := b.recorder.Modify(caller, server, resp); err != nil || !change {
		return err
	}
	return tap.Rewrite(resp, func(body []byte) ([]byte, error) {
		return body[min(onion.SizeAt(caller.Position), len(body)):], nil
	})
}

func (b *Injector) tampered(p tap.Piece) (yes bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for t := range b.tampers {
		if t.round == p.Round && t.position == p.Position+1 {
			t.sent.NotRun = ""
			yes = true
		}
	}
	return yes
}

func (b *Injector) skew(replica netconf.ID, by time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.skews[replica] += by
	var clocks []time.Duration
	for _, id := range b.cluster.Net.All(1, netconf.Replica) {
		clocks = append(clocks, b.skews[id])
	}
	slices.Sort(clocks)
	b.behind = max(b.behind, -clocks[1])
}

// Behind returns the furthest that position 1's median clock was ever set back.
func (b *Injector) Behind() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.behind
}

// cut adds a cut, for servers and clients alike.
func (b *Injector) cut(c netem.Cut) (heal func() error, err error) {
	publish := func() error {
		if b.Gates == "" {
			return nil
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.network.Publish(b.cluster.Net, b.Gates)
	}
	removeCut := b.network.Cut(c)
	return func() error { removeCut(); return publish() }, publish()
}
