// Package bench runs a workload on one machine: it starts a cluster and the load processes, and has
// the checker evaluate their record. Its figures come from the clients and the operating system,
// except for the bytes and onions between positions.
package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/fault"
	"github.com/harborline/deaddrop/internal/lab/load"
	"github.com/harborline/deaddrop/internal/lab/machines"
	"github.com/harborline/deaddrop/internal/lab/proc"
	"github.com/harborline/deaddrop/internal/lab/readers"
	"github.com/harborline/deaddrop/internal/lab/trace"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// In a direct run, each generator acts as a gateway with perPlayed clients, up to maxPlayed
// generators.
const perPlayed, maxPlayed = 250_000, 8

// What one client costs a processor, with room to spare. They only decide how long a run waits for its first round.
const (
	connectCost = 3 * time.Millisecond   // a TLS handshake, at both ends
	helloCost   = time.Millisecond       // one by datagram
	issueCost   = 60 * time.Microsecond  // a ticket from the generator, and a question for keys
	buildCost   = 250 * time.Microsecond // an onion
)

// A Bench is a run that has been configured. Before Run, its cluster's files may be changed; during
// Run, faults may be injected into its nodes.
type Bench struct {
	Cluster *cluster.Cluster
	// Meanwhile, if set, runs beside the load, and is told the first measured round.
	// Its error ends the run.
	Meanwhile func(ctx context.Context, first uint64) error

	workload    workload.Workload
	binary, dir string
	began       time.Time
	generators  int
	loads       loadProcesses
	injector    *fault.Injector // nil if the workload is fault-free
	steps       trace.Collector
	machines    []MachineFigures // by measured round
	noDrawLost  bool             // see check.Run
}

// New lays out a run of the program binary in an empty folder. The caller must
// call Run, or stop the cluster.
func New(w workload.Workload, binary, dir string) (*Bench, error) {
	if err := w.Validate(); err != nil {
		return nil, err
	}
	b := &Bench{workload: w, binary: binary, began: time.Now(), generators: load.Processes(w, capacity(w), cluster.MaxConnections)}
	cfg := SizeFor(w, cluster.Config{Binary: binary, Dir: dir, Period: w.Period, Noise: w.Noise, Cores: w.Cores, Machine: w.Machine})
	// Sorting and copying a shard is one core's work, so a big machine wants
	// several, as long as they are large enough for padding to stay small.
	cores := cmp.Or(w.Cores, runtime.GOMAXPROCS(0))
	cfg.ShardsEach = func(workers int) int { return max(1, min(cores/2, w.Clients/50_000)/workers) }
	if w.Direct {
		b.generators = min((w.Clients-1)/perPlayed+1, maxPlayed)
		cfg.ExternalGateways = b.generators
	}
	// Have round 1 close as soon as the nodes and the load can be ready for it.
	// No gateway is ready much before round 1, so a longer preparation runs during empty rounds.
	cfg.Lead = max(4*time.Second+b.preparation()-b.windowLead(), -w.Period/2)
	for w.Period > 0 && cfg.Lead > 4*time.Second+w.Period { // cluster.New refuses a bad period
		cfg.Lead -= w.Period
	}
	var err error
	if b.Cluster, err = cluster.New(cfg); err != nil {
		return nil, err
	}
	b.dir = filepath.Dir(b.Cluster.NetworkFile)
	return b, nil
}

func capacity(w workload.Workload) int { return cmp.Or(w.Capacity, cluster.Capacity(w.Uploads())) }

// SizeFor sets the fields of a cluster's configuration that decide its capacity, its machines
// and its number of nodes.
func SizeFor(w workload.Workload, cfg cluster.Config) cluster.Config {
	_, tls := w.TLSShares()
	cfg.Clients = w.Uploads()
	cfg.Capacity = w.Capacity
	cfg.Connectionless = cfg.Clients - int(math.Ceil(tls*float64(w.Clients)))
	cfg.MinGateways = cmp.Or(w.Gateways, w.Topology().MachinesIn(1))
	cfg.Machines = w.Machines
	cfg.Workers = w.Workers
	cfg.Zones = w.Zones
	cfg.Replicas = w.Replicas
	cfg.Shards = w.Shards
	cfg.Tables = w.TableServers()
	cfg.WebSockets = w.WebSocketShare > 0
	cfg.Desks = readers.Desks(w)
	return cfg
}

func (b *Bench) connecting() time.Duration {
	if b.workload.Direct {
		return 0
	}
	if b.workload.Launch > 0 {
		return b.workload.Launch
	}
	clients := b.workload.Starting() + b.workload.FloodClients(capacity(b.workload))
	tls := int(b.workload.WithWebSockets(b.workload.At(1-b.workload.Warmup).TLSShare) * float64(b.workload.Starting()))
	issued := int(float64(clients-tls) * (1 - b.workload.RealShare()))
	hellos := clients - tls - issued

	tls += int(b.workload.WebSocketShare * float64(b.workload.Starting())) // these make two handshakes
	computing := connectCost*time.Duration(tls) + helloCost*time.Duration(hellos) + issueCost*time.Duration(issued)
	return max(computing/time.Duration(runtime.GOMAXPROCS(0)), load.ConnectTime(b.workload, tls, b.generators))
}

// preparation is the time from the start of the load to its first upload.
// Onions are built in the order in which they are due, so half need to be ready.
func (b *Bench) preparation() time.Duration {
	building := buildCost * time.Duration(b.workload.Clients/2) / time.Duration(runtime.GOMAXPROCS(0))
	return time.Second/2 + load.HandshakeDelay(b.workload) + max(b.connecting(), building)
}

// firstRound returns the first round for which the load can be ready, and its time for connecting. If the
// nodes were slow to start, a large run gives up a quarter of that time before it waits for another period.
func (b *Bench) firstRound() (round uint64, connect time.Duration) {
	var spare time.Duration
	if b.workload.IsLarge() && b.workload.Launch == 0 {
		spare = b.connecting() / 4
	}
	for round = 1; ; round++ {
		short := b.preparation() - b.windowLead() - time.Until(b.Cluster.Net.Opens(round))
		if short <= spare {
			return round, b.connecting() - max(short, 0)
		}
	}
}

// windowLead is the time from the opening of intake to the first upload.
func (b *Bench) windowLead() time.Duration {
	return time.Duration((1 + b.workload.At(1-b.workload.Warmup).Earliest()) * float64(b.workload.Period))
}

// Run starts everything, drives the workload, stops everything and checks the record. An error means
// that there is no result; broken promises are in the Result.
func (b *Bench) Run(ctx context.Context, progress io.Writer) (*Result, error) {
	c, w := b.Cluster, b.workload
	defer c.Stop()
	records := filepath.Join(b.dir, "record")
	if err := os.Mkdir(records, 0o700); err != nil {
		return nil, err
	}
	if !w.FaultFree() {
		var err error
		if b.injector, err = fault.Install(c, w, records); err != nil {
			return nil, err
		}
		defer b.injector.Close()
	}
	if err := exposeDraws(c); err != nil {
		return nil, err
	}
	if err := b.installTable(); err != nil {
		return nil, err
	}
	fmt.Fprintf(progress, "starting %d nodes\n", len(c.Nodes()))
	if err := c.Start(ctx); err != nil {
		return nil, err
	}
	spec := load.Spec{
		Workload: w,
		Network:  c.NetworkFile,
		Records:  records,
		Sources:  load.Sources(c.Net),
		WebRoot:  c.WebRoot(),
		Builders: (runtime.GOMAXPROCS(0)-1)/b.generators + 1,
	}
	if w.Machine != nil {
		spec.Sources = machines.Clients
	}
	if w.IssuesTickets() {
		if err := c.WriteIdentity(load.IssuerID, filepath.Join(b.dir, load.IssuerFile)); err != nil {
			return nil, err
		}
	}
	spec.First, spec.Connect = b.firstRound()
	measured := spec.Measured()
	fmt.Fprintf(progress, "%d clients in %d load processes; measuring rounds %d to %d, which closes in %v\n",
		w.Clients, b.generators, measured, spec.Last(), time.Until(c.Net.Deadline(spec.Last())).Round(time.Second))

	var cost Costs
	var table TableCosts
	var visitors readers.Record
	var launch time.Duration
	var growth *Growth
	var generator *GeneratorCost
	var ledgers ledgerReadings
	loaded, endFaults := context.WithCancel(ctx)
	defer endFaults()
	group, running := errgroup.WithContext(ctx)
	if b.injector != nil {
		spec.Gates = b.injector.Gates
		spec.Halves = slices.ContainsFunc(w.Faults, func(f workload.Fault) bool {
			return f.When.Stage == workload.HalfInput || f.When.Stage == workload.HalfReplies
		})
		group.Go(func() error { return b.injector.Run(loaded, measured) })
	}
	group.Go(func() (err error) { ledgers, err = followLedgers(loaded, c, spec, b.committed); return err })
	group.Go(func() error { followSteps(loaded, c, spec, &b.steps); return nil })
	group.Go(func() error { b.followCounters(loaded); return nil })
	group.Go(func() (err error) { b.machines, err = b.followMachines(running, spec); return err })
	group.Go(func() error { return b.playHosts(loaded, spec) })
	if b.Meanwhile != nil {
		group.Go(func() error { return b.Meanwhile(running, measured) })
	}
	group.Go(func() error { defer endFaults(); return b.drive(running, spec, progress) })
	group.Go(func() (err error) { cost, err = measure(running, c, measured, spec.Last()); return err })
	firstUpload := spec.FirstUpload(c.Net)
	group.Go(func() error { launch = measureLaunch(running, c, firstUpload); return nil })
	group.Go(func() (err error) { growth, err = followGrowth(running, c, measured, spec.Last()); return err })
	group.Go(func() error { generator = b.loads.measure(running, c.Net, spec); return nil })
	group.Go(func() error { table = b.readTable(running, spec); return nil })
	group.Go(func() (err error) { visitors, err = readers.Visit(running, b.binary, b.dir, spec, 0, 1); return err })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	b.noDrawLost = b.undisturbed() && noDrawLost(ctx, c)
	c.Stop()
	cost.Launch = launch
	cost.Table = table
	cost.Table.Reads.Add(visitors)

	stopped := time.Now()
	result, err := b.evaluate(spec, cost, growth, ledgers, progress)
	if err != nil {
		return nil, err
	}
	generator.Start = Seconds(firstUpload.Sub(b.began).Seconds())
	generator.Check = Seconds(time.Since(stopped).Seconds())
	result.Generator = generator
	return result, nil
}

func (b *Bench) undisturbed() bool {
	return len(b.workload.Faults)+len(b.workload.Skews) == 0 && b.Meanwhile == nil && !b.workload.Machine.Withholds()
}

func (b *Bench) evaluate(spec load.Spec, cost Costs, growth *Growth, ledgers ledgerReadings, progress io.Writer) (*Result, error) {
	w := b.workload
	run := spec.Covers(b.Cluster.Net)
	run.Committed = Committed(ledgers.commits)
	run.FaultFree = b.undisturbed()
	run.NoDrawLost = b.noDrawLost
	if b.injector != nil {
		if err := b.injector.Close(); err != nil {
			return nil, err
		}
		run.Grace = b.injector.Behind()
	}
	report, err := check.Check(run, check.Dir(spec.Records))
	if err != nil {
		return nil, fmt.Errorf("check the record: %w", err)
	}
	watched, err := b.watch(report, spec.Records)
	if err != nil {
		return nil, err
	}
	noise := CheckNoise(b.Cluster.Net, report, ledgers.outputs)

	result := Summarise(spec, b.Cluster.Net, report, cost)
	result.Watch, result.Growth = watched, growth
	result.AddNoise(noise)
	result.AddCommits(b.Cluster.Net, report.Rounds[w.Warmup:], ledgers.commits)
	result.AddTrace(b.Cluster.Net, report.Rounds[w.Warmup:], &b.steps)
	for i, figures := range b.machines {
		result.Rows[i].MachineFigures = figures
	}
	b.account(result, report.Rounds[w.Warmup:])
	fmt.Fprint(progress, result.Table())
	return result, nil
}

// drive runs the load processes until they end. A node that exits unexpectedly is a bug that no figure
// should hide, so it ends the run.
func (b *Bench) drive(ctx context.Context, spec load.Spec, out io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	progressDisplay := &display{Bench: b, out: out, first: spec.Measured(), rounds: map[uint64][]load.Progress{}, halves: map[load.Progress]int{}}
	for k := range b.generators {
		spec := spec
		spec.From, spec.To = k*b.workload.Clients/b.generators, (k+1)*b.workload.Clients/b.generators
		if b.workload.Direct {
			spec.Gateway = b.Cluster.Node(b.Cluster.Net.All(1, netconf.Gateway)[k]).Config()
		}
		group.Go(func() error {
			if err := b.generate(ctx, spec, filepath.Join(b.dir, fmt.Sprint("load", k)), progressDisplay); err != nil {
				return fmt.Errorf("load process %d: %w", k, err)
			}
			return nil
		})
	}
	ended := make(chan error, 1)
	go func() { ended <- group.Wait() }()
	select {
	case err := <-ended:
		return err
	case err := <-b.Cluster.Failed():
		cancel()
		<-ended
		return err
	}
}

func (b *Bench) generate(ctx context.Context, spec load.Spec, name string, progressDisplay *display) error {
	text, err := json.Marshal(spec)
	if err != nil {
		return err
	}
	if err := os.WriteFile(name+".json", text, 0o600); err != nil {
		return err
	}
	lines, stdout, err := os.Pipe()
	if err != nil {
		return err
	}
	defer lines.Close()
	cmd := exec.Command(b.binary, "load", name+".json")
	cmd.Stdout = stdout
	p, err := proc.Start(cmd, name+".log", nil)
	stdout.Close()
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, p.Kill)()
	b.loads.add(p)
	for decoder := json.NewDecoder(lines); ; {
		var progress load.Progress
		if decoder.Decode(&progress) != nil {
			break
		}
		progressDisplay.post(progress)
	}
	return cmp.Or(ctx.Err(), p.Wait())
}

// A display prints a round once every generator has reported it.
type display struct {
	*Bench
	out   io.Writer
	first uint64 // the first measured round

	mu     sync.Mutex
	rounds map[uint64][]load.Progress
	halves map[load.Progress]int
}

func (b *display) post(p load.Progress) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if p.Half != "" {
		b.halves[p]++
		b.halfway(p, b.halves[p])
		return
	}
	earlier := b.rounds[p.Round]
	if len(earlier)+1 < b.generators {
		b.rounds[p.Round] = append(earlier, p)
		return
	}
	for _, q := range earlier {
		p.Add(q)
	}
	delete(b.rounds, p.Round)
	fmt.Fprintf(b.out, "%v%s\n", p, b.faultsOf(int(p.Round-b.first)+1))
}
