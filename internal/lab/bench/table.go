package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/load"
	"github.com/harborline/deaddrop/internal/lab/readers"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// WrongAnswer is a read of the table that brought another cell than its contact's.
const WrongAnswer check.ViolationKind = "wrong answer"

// TableCosts is what the table's readers did, and what its servers used. No other cost includes those servers.
type TableCosts struct {
	Reads        readers.Record
	CPU, ColdCPU time.Duration // in the measured rounds, and in the warm-up
	PeakRSS      int64
}

// TableFigures is the part of a Result about the reads of waiting answers.
type TableFigures struct {
	TableCPU   Seconds     `json:"table_cpu_s_per_round"`
	TableReads *TableReads `json:"table,omitempty"`
}

// TableReads is nil for a run without a table.
type TableReads struct {
	Servers int `json:"servers"` // a position
	Rows    int `json:"rows"`
	readers.Record
	ReadBytes int64   `json:"bytes_per_read"`
	ColdCPU   Seconds `json:"cold_start_cpu_s"`
	PeakRSS   int64   `json:"peak_rss_bytes"`
}

func (b *Bench) installTable() error {
	var folders []string
	for _, n := range b.Cluster.Nodes() {
		if n.ID.Role == netconf.Table {
			folders = append(folders, n.Data())
		}
	}
	return readers.Install(b.workload, b.Cluster.Net, folders...)
}

// readTable plays the readers, and measures the table servers over the same periods as measure does the others.
func (b *Bench) readTable(ctx context.Context, spec load.Spec) (cost TableCosts) {
	c := b.Cluster
	if b.workload.TableServers() == 0 {
		return cost
	}
	usedBy := func(round uint64) time.Duration {
		sleep.For(ctx, time.Until(c.Net.Prepare(round)))
		return c.Usage(netconf.Table).CPU
	}
	measured := make(chan struct{})
	reads := readers.Run(ctx, spec, c.Net, 0, 1, func() {
		atStart := usedBy(spec.First)
		go func() {
			defer close(measured)
			atFirst := usedBy(spec.Measured())
			cost.ColdCPU = atFirst - atStart
			cost.CPU = usedBy(spec.Last()+1) - atFirst
		}()
	})
	<-measured
	cost.Reads = reads
	cost.PeakRSS = c.Usage(netconf.Table).PeakRSS
	return cost
}

func (r *Result) addTable(w workload.Workload, cost TableCosts) {
	if w.TableServers() == 0 {
		return
	}
	steady, cold, visitors := cost.Reads.Steady, cost.Reads.Cold, cost.Reads.Visitors
	r.TableCPU = Seconds(cost.CPU.Seconds() / float64(w.Rounds))
	r.TableReads = &TableReads{
		Servers: w.TableServers(), Rows: w.TableRows(), Record: cost.Reads, PeakRSS: cost.PeakRSS,
		ReadBytes: steady.Bytes / int64(max(steady.Checked, 1)), ColdCPU: Seconds(cost.ColdCPU.Seconds()),
	}

	if wrong := steady.Wrong + cold.Wrong + visitors.Wrong; wrong > 0 {
		r.Violations += wrong
		r.ByKind[WrongAnswer] = wrong
		r.Examples = append(r.Examples, check.Violation{Kind: WrongAnswer, Piece: "a row of the table"})
	}
	if unchecked := steady.Reads - steady.Checked - steady.Wrong; unchecked > 0 || steady.Reads == 0 {
		r.NotRun = append(r.NotRun, fmt.Sprintf("the table: %d of %d scheduled reads brought no cell, so its cost is too low", unchecked, steady.Reads))
	}
	if unchecked := visitors.Reads - visitors.Checked - visitors.Wrong; unchecked > 0 {
		r.NotRun = append(r.NotRun, fmt.Sprintf("the table: %d of %d visitors' reads brought no cell, so a visit's cost is not exact", unchecked, visitors.Reads))
	}
}

func (f TableFigures) lines() string {
	t := f.TableReads
	if t == nil {
		return ""
	}
	s := fmt.Sprintf("table       %d of %d reads checked, in at most %.2f s and %.1f KB each; a further %.1f CPU-seconds a round and %.0f MB, for %d rows\n",
		t.Steady.Checked, t.Steady.Reads, t.Steady.Slowest, float64(t.ReadBytes)/1e3, f.TableCPU, float64(t.PeakRSS)/1e6, t.Rows)
	if t.Cold.Reads > 0 {
		s += fmt.Sprintf("            %d of %d at a cold start, in %.1f CPU-seconds\n", t.Cold.Checked, t.Cold.Reads, t.ColdCPU)
	}
	if v := t.Visitors; v.Reads > 0 {
		s += fmt.Sprintf("            %d of %d by visitors, in at most %.2f s, whose cost is included\n", v.Checked, v.Reads, v.Slowest)
	}
	if t.Flood > 0 {
		s += fmt.Sprintf("            %d of a flood, whose cost is included\n", t.Flood)
	}
	return s
}
