package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/BurntSushi/toml"
	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bench"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/proc"
	"github.com/harborline/deaddrop/internal/lab/proxy/tap"
	"github.com/harborline/deaddrop/internal/lab/readers"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

const recordDir = "record"

// Paths is where things are on one host.
type Paths struct {
	Binary string // the deaddrop program
	Plan   string // the host's folder of the plan, which is only read
	Data   string // the nodes' disks
	Out    string // logs and records, to be gathered
}

type host struct {
	Paths
	*plan
	name     string
	net      *netconf.Network
	eventLog *os.File

	watcher *tap.Recorder // nil unless the run is watched
}

// Run plays one host's part. A load host returns when its record is whole. A
// server runs its nodes, on whatever its disk holds, until ctx ends.
func Run(ctx context.Context, at Paths) (err error) {
	started := time.Now() // before the event log's sync, which a busy disk can delay for seconds
	for _, path := range []*string{&at.Plan, &at.Data, &at.Out} {
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	h := &host{Paths: at}
	if h.plan, h.net, err = readPlan(at.Plan); err != nil {
		return err
	}
	if err := readJSON(filepath.Join(at.Plan, "host.json"), &h.name); err != nil {
		return fmt.Errorf("%w; give one host's folder of the plan", err)
	}
	if err := os.MkdirAll(at.Out, 0o700); err != nil {
		return err
	}
	if h.eventLog, err = openEventLog(at.Out); err != nil {
		return err
	}
	defer h.eventLog.Close()
	earlier, err := readEventLog(at.Out, h.net.ID)
	if err != nil {
		return err
	}
	mine := h.Hosts[h.name]
	if len(mine.Loads) > 0 && len(earlier) > 0 {
		return errors.New("a load host cannot be restarted, since its clients are gone; plan a new run")
	}
	if err := h.note(entry{Started: true}); err != nil {
		return err
	}
	if len(mine.Loads) > 0 {
		return h.load(ctx, mine.Loads)
	}
	// A ledger is initialised only at a host's first start, and only before any round can have been
	// opened. Any other empty disk is a lost one, and must catch up from the others.
	return h.serve(ctx, mine.Nodes, len(earlier) == 0 && started.Before(begins(h.net)))
}

func (h *host) start(name string, args ...string) (*proc.Process, error) {
	return proc.Start(exec.Command(h.Binary, args...), filepath.Join(h.Out, name+".log"), nil)
}

// complete runs a command to its end.
func (h *host) complete(ctx context.Context, name string, args ...string) error {
	p, err := h.start(name, args...)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, p.Kill)()
	if err := p.Wait(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func (h *host) load(ctx context.Context, ranges [][2]int) error {
	spec := h.Spec
	spec.Network, spec.Records = filepath.Join(h.Plan, networkFile), filepath.Join(h.Out, recordDir)
	spec.Builders = (runtime.GOMAXPROCS(0)-1)/len(ranges) + 1
	if err := os.Mkdir(spec.Records, 0o700); err != nil {
		return err
	}
	if !sleep.For(ctx, time.Until(begins(h.net))) {
		return ctx.Err()
	}
	client, err := h.operatorClient()
	if err != nil {
		return err
	}
	var measuring sync.WaitGroup
	defer measuring.Wait()
	loading, stop := context.WithCancel(ctx)
	defer stop()
	measuring.Go(func() { h.followClock(loading, client) })
	measuring.Go(func() { h.followCounters(loading, nil) })

	group, ctx := errgroup.WithContext(ctx)
	var reads, visitors readers.Record
	hosts := h.loadHosts()
	group.Go(func() (err error) {
		visitors, err = readers.Visit(ctx, h.Binary, h.Out, spec, slices.Index(hosts, h.name), len(hosts))
		return err
	})
	group.Go(func() error {
		reads = readers.Run(ctx, h.Spec, h.net, slices.Index(hosts, h.name), len(hosts), nil)
		return nil
	})
	for k, clients := range ranges {
		spec, name := spec, fmt.Sprint("load", k)
		spec.From, spec.To = clients[0], clients[1]
		group.Go(func() error {
			file := filepath.Join(h.Out, name+".json")
			if err := writeJSON(file, spec); err != nil {
				return err
			}
			return h.complete(ctx, name, "load", file)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	reads.Add(visitors)
	written, err := size(spec.Records)
	if err != nil {
		return err
	}
	return h.note(entry{Finished: true, Bytes: written, Reads: reads})
}

func (h *host) serve(ctx context.Context, nodes []netconf.ID, found bool) (err error) {
	if h.Spec.Workload.Links.Watch {
		if h.watcher, err = tap.NewRecorder(h.Out, h.name); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, h.watcher.Close()) }()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	running := map[netconf.ID]*proc.Process{}
	var processes []int
	for _, id := range nodes {
		file, err := h.configure(ctx, id)
		if err == nil && found && id.Role == netconf.Replica {
			err = h.complete(ctx, id.String(), "ledger", "init", file)
		}
		if err == nil && found && id.Role == netconf.Table {
			err = readers.Install(h.Spec.Workload, h.net, filepath.Join(h.Data, id.String()))
		}
		if err != nil {
			return err
		}
		p, err := h.start(id.String(), "node", file)
		if err != nil {
			return err
		}
		defer p.Kill()
		running[id] = p
		processes = append(processes, p.PID())
		group.Go(func() error { return h.reportExit(ctx, id, p) })
		group.Go(func() error { return h.followLedger(ctx, id, file) })
	}
	group.Go(func() error { return h.measure(ctx, running) })
	group.Go(func() error { h.followCounters(ctx, processes); return nil })
	if found {
		group.Go(func() error { h.measureLaunch(ctx, running); return nil })
	}
	return group.Wait()
}

// configure writes a node's file with this host's paths and taps in it.
func (h *host) configure(ctx context.Context, id netconf.ID) (file string, err error) {
	var f config.File
	keys := filepath.Join(h.Plan, id.String())
	if _, err := toml.DecodeFile(filepath.Join(keys, "node.toml"), &f); err != nil {
		return "", err
	}
	for _, path := range []*string{&f.Network, &f.Cert, &f.Key, &f.SigningKey} {
		if *path != "" {
			*path = filepath.Join(keys, *path)
		}
	}
	if f.Data != "" {
		f.Data = filepath.Join(h.Data, id.String())
		if err := os.MkdirAll(f.Data, 0o700); err != nil {
			return "", err
		}
	}
	if h.watcher != nil {
		if f.Routes, err = h.watch(ctx, id, h.watcher); err != nil {
			return "", err
		}
	}
	cluster.SetPace(&f, id.Role, h.Pace)
	listed, _ := h.net.Node(id)
	f.Listen, f.LedgerListen = anyAddress(listed.Address), anyAddress(listed.Ledger)
	text, err := toml.Marshal(f)
	if err != nil {
		return "", err
	}
	file = filepath.Join(h.Out, id.String()+".toml")
	return file, os.WriteFile(file, text, 0o600)
}

// anyAddress is what to bind: the name by which others reach a host need not be
// that of one of its interfaces. Hosts on loopback differ only in their address.
func anyAddress(listed string) string {
	host, port, err := net.SplitHostPort(listed)
	if err != nil || net.ParseIP(host).IsLoopback() {
		return listed
	}
	return net.JoinHostPort("0.0.0.0", port)
}

// reportExit logs a node that exits while its host keeps running.
func (h *host) reportExit(ctx context.Context, id netconf.ID, p *proc.Process) error {
	select {
	case <-ctx.Done():
		return nil
	case <-p.Done():
	}
	// A fault that takes the whole host may have reached the node first.
	if !sleep.For(ctx, time.Second) {
		return nil
	}
	died := fmt.Errorf("%v exited unexpectedly: %v", id, p.Wait())
	return errors.Join(died, h.note(entry{Died: died.Error()}))
}

// operatorClient makes calls with the host's operator key.
func (h *host) operatorClient() (*rpc.Client, error) {
	operator, err := config.Load(filepath.Join(h.Plan, string(netconf.Operator), "node.toml"))
	if err != nil {
		return nil, err
	}
	return rpc.Connect(operator), nil
}

// followLedger notes when each round committed, in position 1, or else how many onions reached
// the position. Only the first three hosts of a position do, which is enough to outlast a fault.
func (h *host) followLedger(ctx context.Context, id netconf.ID, file string) error {
	if id.Role != netconf.Worker || id.Index >= netconf.MinReplicas {
		return nil
	}

	worker, err := config.Load(file)
	if err != nil {
		return err
	}
	if id.Position == 1 {
		bench.FollowCommits(ctx, worker, h.Spec.First, h.Spec.Last(), func(c bench.Commit) {
			h.note(entry{Commit: &c}) // if it fails, the round has no time of commit
		})
		return nil
	}
	bench.FollowOutputs(ctx, worker, h.Spec.First, h.Spec.Last(), func(o bench.Output) {
		h.note(entry{Output: &o}) // if it fails, Judge says that the check was not run
	})
	return nil
}

// measureLaunch logs the gateways' processor time from the start of the clients until the first upload is due.
func (h *host) measureLaunch(ctx context.Context, running map[netconf.ID]*proc.Process) {
	usedBy := func(t time.Time) (cpu time.Duration) {
		sleep.For(ctx, time.Until(t))
		for id, p := range running {
			if id.Role == netconf.Gateway {
				cpu += p.Usage().CPU
			}
		}
		return cpu
	}
	before := usedBy(begins(h.net))
	if used := usedBy(h.Spec.FirstUpload(h.net)) - before; used > 0 && ctx.Err() == nil {
		h.note(entry{Launch: used}) // if it fails, that cost is too low
	}
}

// measure logs what the nodes used in each period, with the same boundaries as bench.
func (h *host) measure(ctx context.Context, running map[netconf.ID]*proc.Process) error {
	client, err := h.operatorClient()
	if err != nil {
		return err
	}
	end := func(round uint64) time.Time { return h.net.Prepare(round + 1).Add(-h.net.Period / 100) }
	cpu := map[netconf.ID]time.Duration{}
	traffic := map[netconf.ID]cluster.Traffic{}
	for round := uint64(0); ; round++ {
		if time.Now().After(end(round)) {
			continue
		}
		if !sleep.For(ctx, time.Until(end(round))) {
			return nil
		}
		e := entry{Round: round, Steps: map[netconf.ID][]health.Round{}}
		for id, p := range running {
			u := p.Usage()
			used := u.CPU - cpu[id]
			cpu[id] = u.CPU
			if id.Role == netconf.Table {
				e.Tables.CPU += used
				e.Tables.PeakRSS += u.PeakRSS
				continue
			}
			e.CPU += used
			e.PeakRSS += u.PeakRSS
			if id.Role == netconf.Gateway {
				e.Gateways.CPU += used
				e.Gateways.PeakRSS += u.PeakRSS
				continue
			}
			e.Steps[id] = latestSteps(ctx, client, id, round)
			var stats cluster.Traffic
			body, err := client.Do(ctx, api.Stats.Call(api.None{}, nil).At(id))
			if err == nil && json.Unmarshal(body, &stats) == nil {
				e.Traffic = e.Traffic.Plus(stats.Since(traffic[id]))
				traffic[id] = stats
			}
		}
		h.note(e) // an error is ignored, since a full disk may be an injected fault
	}
}

// latestSteps returns a node's report of a round and of the one before, or nothing if it does not answer.
func latestSteps(ctx context.Context, client *rpc.Client, id netconf.ID, round uint64) []health.Round {
	var report health.Report
	body, err := client.Do(ctx, api.Status.Call(api.None{}, nil).At(id))
	if err != nil || json.Unmarshal(body, &report) != nil {
		return nil
	}
	return slices.DeleteFunc(report.Rounds, func(r health.Round) bool { return r.Number != round && r.Number+1 != round })
}
