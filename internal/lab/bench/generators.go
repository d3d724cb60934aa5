package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/load"
	"github.com/harborline/deaddrop/internal/lab/proc"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// GeneratorCost is what the load took from the machine that it shares with the servers.
type GeneratorCost struct {
	Processes int     `json:"processes"`
	CPU       Seconds `json:"cpu_s_per_round"`
	PeakRSS   int64   `json:"peak_rss_bytes"`
	Start     Seconds `json:"start_s"` // from the start of the run until the first upload is due
	Check     Seconds `json:"check_s"` // for which the checker ran
}

func (c *GeneratorCost) lines() string {
	if c == nil {
		return ""
	}
	return fmt.Sprintf("load        %.1f CPU-seconds a round; peak memory %.0f MB; %.0f s to start, and %.1f s to check\n",
		c.CPU, float64(c.PeakRSS)/1e6, c.Start, c.Check)
}

// loadProcesses is the generators that have been started. It is safe for concurrent use.
type loadProcesses struct {
	mu  sync.Mutex
	all []*proc.Process
}

func (l *loadProcesses) add(p *proc.Process) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all = append(l.all, p)
}

func (l *loadProcesses) usage() (sum proc.Usage, processes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.all {
		u := p.Usage()
		sum.CPU += u.CPU
		sum.PeakRSS += u.PeakRSS
	}
	return sum, len(l.all)
}

// measure covers whole periods from one deadline to another. Each has one round's replies, and the building
// and uploading of the next. Memory is read later, while the generators still run.
func (l *loadProcesses) measure(ctx context.Context, n *netconf.Network, spec load.Spec) *GeneratorCost {
	sleep.For(ctx, time.Until(n.Opens(spec.Measured())))
	before, _ := l.usage()
	sleep.For(ctx, time.Until(n.Deadline(spec.Last())))
	after, _ := l.usage()
	sleep.For(ctx, time.Until(n.Prepare(spec.Last()+1)))
	end, processes := l.usage()

	cpu := (after.CPU - before.CPU).Seconds() / float64(spec.Workload.Rounds)
	return &GeneratorCost{Processes: processes, CPU: Seconds(cpu), PeakRSS: end.PeakRSS}
}
