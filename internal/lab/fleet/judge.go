package fleet

import (
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bench"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/proxy/tap"
	"github.com/harborline/deaddrop/internal/lab/trace"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A Result is bench's, and what only a fleet has. Faults come from outside, so
// it counts none.
type Result struct {
	*bench.Result
	FirstDeadline time.Time `json:"first_deadline"` // of the first measured round
	Restarts      int       `json:"restarts"`
	Deaths        []string  `json:"deaths,omitempty"`        // nodes that ended while their host ran on
	Missing       []string  `json:"hosts_missing,omitempty"` // servers whose output was not gathered
	// Clocks is how far each load host's clock was from position 1's.
	Clocks map[string]HostClock `json:"clocks,omitempty"`
}

// hostReports is the combined contents of the hosts' event logs.
type hostReports struct {
	outputs []string           // folders
	records map[string]string  // the folder of each load host that finished
	clocks  map[string]offsets // by load host
	noise   []bench.Output
	commits []bench.Commit
	steps   trace.Collector
	starts  map[string]int
	deaths  []string
	cpu     map[uint64]bench.CPUTime // by round
	peakRSS map[string]int64         // by host
	traffic cluster.Traffic
	launch  time.Duration

	gatewayRSS map[string]int64 // by host
	tableRSS   map[string]int64
	table      bench.TableCosts
}

// Judge finds the hosts' output anywhere under gathered, and checks it against
// the plan in dir, or in any host's folder of it.
func Judge(dir, gathered string) (*Result, error) {
	p, n, err := readPlan(dir)
	if err != nil {
		return nil, err
	}
	ev, err := gather(p, n, gathered)
	if err != nil {
		return nil, err
	}
	r := &Result{FirstDeadline: n.Deadline(p.Spec.Measured()), Deaths: ev.deaths}
	cost := bench.Costs{CPU: ev.cpu, Launch: ev.launch, Traffic: ev.traffic, Table: ev.table}
	for _, host := range slices.Sorted(maps.Keys(p.Hosts)) {
		switch {
		case len(p.Hosts[host].Loads) > 0 && ev.records[host] == "":
			return nil, fmt.Errorf("no whole record of load host %s is under %s; let it finish, and gather its output", host, gathered)
		case ev.starts[host] == 0:
			r.Missing = append(r.Missing, host)
		default:
			r.Restarts += ev.starts[host] - 1
			cost.PeakRSS += ev.peakRSS[host]
			cost.GatewayPeakRSS += ev.gatewayRSS[host]
			cost.Table.PeakRSS += ev.tableRSS[host]
		}
	}
	w := p.Spec.Workload
	run := p.Spec.Covers(n)
	run.Committed = bench.Committed(ev.commits)
	clocks := map[string]HostClock{}
	var unmeasured []string
	for _, host := range slices.Sorted(maps.Keys(ev.records)) {
		if len(ev.clocks[host]) == 0 {
			unmeasured = append(unmeasured, fmt.Sprintf("the clock of %s: it never reached all of position 1's replicas, so its times are taken as they are", host))
			continue
		}
		clocks[host] = ev.clocks[host].summary()
		run.Grace = max(run.Grace, time.Duration(clocks[host].Error*float64(time.Second)))
	}

	report, err := check.Check(run, ev.record)
	if err != nil {
		return nil, fmt.Errorf("check the record: %w", err)
	}
	var between *tap.Result
	if w.Links.Watch {
		if between, err = bench.CheckBetween(n, report, ev.outputs...); err != nil {
			return nil, err
		}
	}
	noise := bench.CheckNoise(n, report, ev.noise)

	r.Result = bench.Summarise(p.Spec, n, report, cost)
	r.Watch = between
	r.AddNoise(noise)
	r.AddCommits(n, report.Rounds[w.Warmup:], ev.commits)
	r.AddTrace(n, report.Rounds[w.Warmup:], &ev.steps)
	r.Clocks = clocks
	r.NotRun = append(r.NotRun, unmeasured...)
	return r, nil
}

func gather(p *plan, n *netconf.Network, root string) (*hostReports, error) {
	ev := &hostReports{starts: map[string]int{}, records: map[string]string{}, clocks: map[string]offsets{}, peakRSS: map[string]int64{}, gatewayRSS: map[string]int64{}}
	ev.tableRSS = map[string]int64{}
	ev.cpu = map[uint64]bench.CPUTime{}
	return ev, filepath.WalkDir(root, func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.Name() != eventLogFile {
			return err
		}
		entries, err := readEventLog(filepath.Dir(path), n.ID)
		if len(entries) > 0 && ev.starts[entries[0].Host] > 0 {
			return fmt.Errorf("%s holds the output of %s twice", root, entries[0].Host)
		}
		ev.outputs = append(ev.outputs, filepath.Dir(path))
		if len(entries) > 0 {
			ev.addCounters(filepath.Dir(path), p.Hosts[entries[0].Host].Nodes)
		}
		for _, e := range entries {
			for node, rounds := range e.Steps {
				ev.steps.Add(node, rounds...)
			}
			switch {
			case e.Started:
				ev.starts[e.Host]++
			case e.Finished:
				ev.records[e.Host] = filepath.Join(filepath.Dir(path), recordDir)
				err = checkComplete(ev.records[e.Host], e.Bytes)
				ev.table.Reads.Add(e.Reads)
			case e.Clock != nil:
				if ev.clocks[e.Host] == nil {
					ev.clocks[e.Host] = offsets{}
				}
				ev.clocks[e.Host][e.Round] = *e.Clock
			case e.Output != nil:
				ev.noise = append(ev.noise, *e.Output)
			case e.Commit != nil:
				ev.commits = append(ev.commits, *e.Commit)
			case e.Launch != 0:
				ev.launch += e.Launch
			case e.Died != "":
				ev.deaths = append(ev.deaths, e.Died)
			case p.Spec.Measured() <= e.Round && e.Round <= p.Spec.Last():
				ev.cpu[e.Round] = ev.cpu[e.Round].Plus(bench.CPUTime{All: e.CPU, Gateways: e.Gateways.CPU})
				ev.gatewayRSS[e.Host] = max(ev.gatewayRSS[e.Host], e.Gateways.PeakRSS)
				ev.traffic = ev.traffic.Plus(e.Traffic)
				ev.peakRSS[e.Host] = max(ev.peakRSS[e.Host], e.PeakRSS)
				ev.table.CPU += e.Tables.CPU
				ev.tableRSS[e.Host] = max(ev.tableRSS[e.Host], e.Tables.PeakRSS)
			case p.Spec.First <= e.Round && e.Round < p.Spec.Measured():
				ev.table.ColdCPU += e.Tables.CPU
			}
		}
		return err
	})
}

// checkComplete detects a copy that lost a file, which would look like a round with no traffic.
func checkComplete(dir string, want int64) error {
	have, err := size(dir)
	if err == nil && have != want {
		err = fmt.Errorf("%s holds %d bytes, and its host wrote %d; copy it again", dir, have, want)
	}
	return err
}

func size(dir string) (total int64, err error) {
	err = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			total += info.Size()
		}
		return err
	})
	return total, err
}

// record joins the load hosts' records, with their times converted to position 1's.
func (ev *hostReports) record(round uint64) iter.Seq2[check.Event, error] {
	return func(yield func(check.Event, error) bool) {
		for _, host := range slices.Sorted(maps.Keys(ev.records)) {
			behind := ev.clocks[host].nearest(round).Behind
			for e, err := range check.Dir(ev.records[host])(round) {
				if e.At != 0 && e.Kind != check.Overflowed && e.Kind != check.Counted { // those hold a count
					e.At += int64(behind)
				}
				if !yield(e, err) {
					return
				}
			}
		}
	}
}

func (r *Result) String() string {
	var s strings.Builder
	s.WriteString(r.Table())
	fmt.Fprintf(&s, "hosts       %d restarts, %d nodes exited unexpectedly\n", r.Restarts, len(r.Deaths))
	if len(r.Missing) > 0 {
		fmt.Fprintf(&s, "            no output from %s\n", strings.Join(r.Missing, ", "))
	}
	for _, host := range slices.Sorted(maps.Keys(r.Clocks)) {
		c := r.Clocks[host]
		fmt.Fprintf(&s, "clock       %s was up to %+.3f s behind position 1, give or take %.3f s\n", host, c.Behind, c.Error)
	}
	return s.String() + r.Result.String()
}
