package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/counters"
	"github.com/harborline/deaddrop/internal/lab/load"
	"github.com/harborline/deaddrop/internal/lab/trace"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// reportTimeout is how long a trace waits for a node, which may be paused.
const reportTimeout = 2 * time.Second

// followSteps reads the nodes' reports after each measured round, since a node that is killed takes its own
// with it. When ctx ends, which is when the load has, it reads them once more.
func followSteps(ctx context.Context, c *cluster.Cluster, spec load.Spec, into *trace.Collector) {
	for round := spec.Measured(); sleep.For(ctx, time.Until(c.Net.Cutoff(round))); round++ {
		readReports(ctx, c, into)
	}
	readReports(context.WithoutCancel(ctx), c, into)
}

func readReports(ctx context.Context, c *cluster.Cluster, into *trace.Collector) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	var reads sync.WaitGroup
	defer reads.Wait()
	for _, n := range c.Nodes() {
		if n.ID.Role != netconf.Replica && n.ID.Role != netconf.Worker {
			continue
		}
		reads.Go(func() {
			if report, err := n.Report(ctx); err == nil {
				into.Add(n.ID, report.Rounds...)
			}
		})
	}
}

// followCounters samples the host, and each machine that has cores of its own, until ctx ends. A small run is
// not sampled, since its phases are shorter than the time between samples.
func (b *Bench) followCounters(ctx context.Context) {
	if b.workload.Machine == nil && !b.workload.IsLarge() {
		return
	}
	var following sync.WaitGroup
	defer following.Wait()
	follow := func(nodes []netconf.ID, read func() counters.Sample) {
		following.Go(func() {
			var samples counters.Series
			counters.Follow(ctx, b.Cluster.Net.Deadline(0), read, func(s counters.Sample) {
				if len(samples) < maxSamples {
					samples = append(samples, s)
				}
			})
			b.steps.AddMachine(nodes, samples)
		})
	}

	if b.workload.Machine == nil {
		follow(nil, counters.Host("", func() []int { return processes(b.Cluster.Nodes()) }))
		return
	}
	follow(nil, counters.Host("", func() []int { return nil }))
	for position := 1; position <= onion.Positions; position++ {
		for index := range b.workload.Topology().MachinesIn(position) {
			var ids []netconf.ID
			var limited []*cluster.Node
			for _, n := range b.Cluster.Machine(position, index) {
				ids = append(ids, n.ID)
				if n.Host().Cores(n.ID.Role) != nil {
					limited = append(limited, n)
				}
			}
			if len(limited) > 0 {
				part := limited[0].Host().Part()
				part.Processes = func() []int { return processes(limited) }
				follow(ids, part.Reader())
			}
		}
	}
}

// maxSamples is an hour's.
const maxSamples = int(time.Hour / counters.Interval)

func processes(nodes []*cluster.Node) (all []int) {
	for _, n := range nodes {
		if n.Running() {
			all = append(all, n.PID())
		}
	}
	return all
}

// AddTrace adds the steps and phases of each measured round.
func (r *Result) AddTrace(n *netconf.Network, measured []check.Round, steps *trace.Collector) {
	for i, round := range measured {
		r.Rows[i].Trace = steps.Round(round.Round)
		replies := trace.Replies{Half: round.P50, Most: round.P90, Last: round.Max}
		r.Rows[i].Trace.Phases = steps.Phases(round.Round, n.Deadline(round.Round), replies)
	}
}

// tracedRounds is as many columns as fit on a line.
const tracedRounds = 6

// stepLines shows the trace of the slowest rounds, among which are those that did not commit.
func stepLines(rows []Row) string {
	failed := func(r Row) int {
		if r.Verdict == check.Committed {
			return 0
		}
		return 1
	}
	slowest := slices.SortedStableFunc(slices.Values(rows), func(a, b Row) int {
		return cmp.Or(failed(b)-failed(a), cmp.Compare(b.P999, a.P999))
	})

	shown := map[int]trace.Round{}
	for _, row := range slowest[:min(len(slowest), tracedRounds)] {
		shown[row.Round] = row.Trace
	}
	lines := trace.Table(shown)
	if len(slowest) > 0 {
		lines += phaseLines("slowest", slowest[0])
	}
	if len(slowest) > 2 {
		lines += phaseLines("median", slowest[len(slowest)/2])
	}
	return lines
}

func phaseLines(rank string, row Row) string {
	if !slices.ContainsFunc(row.Trace.Phases, func(p trace.Phase) bool { return len(p.Use) > 0 }) {
		return ""
	}
	return fmt.Sprintf("phases      of round %d, the %s, whose clients had half of their replies in %.2f s, 99%% in %.2f s and 99.9%% in %.2f s\n%s",
		row.Round, rank, row.P50, row.P99, row.P999, trace.PhaseTable(row.Trace.Phases))
}
