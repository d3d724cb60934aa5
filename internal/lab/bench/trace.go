package bench

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/load"
	"github.com/harborline/deaddrop/internal/lab/trace"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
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

// AddTrace adds the steps of each measured round.
func (r *Result) AddTrace(measured []check.Round, steps *trace.Collector) {
	for i, round := range measured {
		r.Rows[i].Trace = steps.Round(round.Round)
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
	return trace.Table(shown)
}
