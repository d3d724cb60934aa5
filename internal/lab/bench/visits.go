package bench

import (
	"fmt"
	"math"
	"time"

	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/load"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// VisitFigures is what one arrival costs all the servers, and the visitor. It is absent from a run without visits.
type VisitFigures struct {
	VisitCPU   float64     `json:"visit_cpu_ms,omitzero"`
	VisitBytes int64       `json:"visit_bytes,omitzero"`
	Visits     *VisitParts `json:"visits,omitempty"`
}

// VisitParts has the terms of VisitFigures.
type VisitParts struct {
	Arrivals    int64 `json:"arrivals"`     // in the whole run, after its start
	LeftWaiting int   `json:"left_waiting"` // onions whose senders left before they had an outcome

	GatewayCPU   float64 `json:"gateway_cpu_ms"`
	TableCPU     float64 `json:"table_cpu_ms"`
	GatewayBytes int64   `json:"gateway_bytes"`
	EditionBytes int64   `json:"edition_bytes"` // computed, since gateways do not send a first edition
	TableBytes   int64   `json:"table_bytes"`
}

// addVisits must follow addGatewayCosts. The gateways' part is taken from the start of the run, when they serve
// nothing but arrivals. The table servers serve nothing but reads, so theirs is taken from the measured rounds.
func (r *Result) addVisits(w workload.Workload, n *netconf.Network, report *check.Report, table TableCosts) {
	if !w.HasVisits() {
		return
	}
	v := &VisitParts{Arrivals: report.Counters[check.Arrivals], GatewayCPU: r.GatewayEach.FirstTicket / 1000}
	r.Visits = v
	for _, round := range report.Rounds[w.Warmup:] {
		v.LeftWaiting += round.Left
	}

	v.GatewayBytes = report.Counters[check.ArrivalBytes] / max(v.Arrivals, 1)
	if edition, err := wire.PackEdition(n.Text()); err == nil && n.Newest().Edition == 1 {
		v.EditionBytes = int64(len(edition))
	}
	reads := table.Reads
	if reads.Visitors.Checked > 0 {
		v.TableCPU = milliseconds(table.CPU / time.Duration(reads.Visitors.Checked+reads.Steady.Checked+reads.Flood))
		v.TableBytes = reads.Visitors.Bytes / int64(reads.Visitors.Checked)
	}

	switch {
	case v.Arrivals == 0 || v.GatewayCPU == 0:
		r.NotRun = append(r.NotRun, "visit_cpu_ms and visit_bytes: nobody was seen to arrive, at the start or after it")
	case v.TableBytes == 0:
		r.NotRun = append(r.NotRun, "visit_cpu_ms and visit_bytes: no visitor read the table")
	case !load.CountsTraffic:
		r.NotRun = append(r.NotRun, "visit_cpu_ms and visit_bytes: they need Linux")
	default:
		r.VisitCPU = math.Round(1000*(v.GatewayCPU+v.TableCPU)) / 1000
		r.VisitBytes = v.GatewayBytes + v.EditionBytes + v.TableBytes
	}
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func (f VisitFigures) lines() string {
	v := f.Visits
	if v == nil {
		return ""
	}
	text := fmt.Sprintf("visits      %d arrived; %d left before their outcome\n", v.Arrivals, v.LeftWaiting)
	if f.VisitCPU > 0 {
		text += fmt.Sprintf("            each cost %.2f ms, of which the table took %.2f, and %.1f KB\n", f.VisitCPU, v.TableCPU, float64(f.VisitBytes)/1e3)
	}
	return text
}
