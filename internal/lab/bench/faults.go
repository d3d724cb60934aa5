package bench

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/fault"
	"github.com/harborline/deaddrop/internal/lab/load"
	"github.com/harborline/deaddrop/internal/lab/proxy/tap"
	"github.com/harborline/deaddrop/internal/lab/trace"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// FaultReport is the part of a Result that lists the injected faults, and the result of each round.
// Rounds count from 1, after the warm-up.
type FaultReport struct {
	NotRun []string    `json:"not_run,omitempty"`
	Faults []Injected  `json:"faults,omitempty"`
	Rows   []Row       `json:"by_round,omitempty"`
	Watch  *tap.Result `json:"between_positions,omitempty"`
	// Recovery is the longest of the faults'.
	Recovery *Seconds `json:"recovery_max_s,omitempty"`
}

// Injected is a fault that happened. Its times are from its round's deadline.
type Injected struct {
	Round    int          `json:"round"`
	Fault    string       `json:"fault"`
	Victims  []netconf.ID `json:"victims"`
	At       Seconds      `json:"at_s"`
	Repaired *Seconds     `json:"repaired_s,omitempty"`
	// Recovery is from the repair until half of the replies were out, in the first
	// round to close after it and commit. It is infinite if none committed, and
	// absent if none closed.
	Recovery *Seconds `json:"recovery_s,omitempty"`
}

// A Row is one measured round.
type Row struct {
	Round    int           `json:"round"`
	Verdict  check.Verdict `json:"verdict"`
	Accepted int           `json:"accepted"`
	Due      int           `json:"due"`     // honest clients that meant to upload
	In       int           `json:"in"`      // those of them that got in
	Outside  int           `json:"outside"` // honest onions, due in good time, that the round committed without
	P50      Seconds       `json:"latency_p50_s"`
	P99      Seconds       `json:"latency_p99_s"`
	P999     Seconds       `json:"latency_p999_s"`
	Max      Seconds       `json:"latency_max_s"`

	// Commit is from the deadline, and AfterCommit from the commit until P999.
	Commit       *Seconds `json:"commit_s,omitempty"`
	AfterCommit  *Seconds `json:"after_commit_p999_s,omitempty"`
	GeneratorLag Seconds  `json:"generator_lag_s"`

	ServerCPU    Seconds `json:"server_cpu_s"`
	GatewayCPU   Seconds `json:"gateway_cpu_s"`
	GatewayShare float64 `json:"gateway_cpu_share"`

	// The shares of uploads that got in; see Admission.
	OnTime      *float64 `json:"on_time_share,omitempty"`
	WithMargin  *float64 `json:"on_time_by_half_s_share,omitempty"`
	Established *float64 `json:"established_share,omitempty"`

	Transports Transports `json:"by_transport,omitzero"`

	Trace trace.Round `json:"trace,omitzero"`
	MachineFigures
}

// halfway tells the fault injector of a milestone, once half of the generators have reached it.
func (b *Bench) halfway(p load.Progress, generators int) {
	switch {
	case generators != (b.generators+1)/2:
	case p.Half == load.HalfSent:
		b.injector.HalfSent(p.Round)
	default:
		b.injector.HalfReplied(p.Round)
	}
}

// committed tells the fault injector of a commit.
func (b *Bench) committed(round uint64) {
	if b.injector != nil {
		b.injector.Committed(round)
	}
}

// faultsOf lists what has been injected in a measured round, to end a line with.
func (b *Bench) faultsOf(round int) (text string) {
	if b.injector == nil {
		return ""
	}
	for _, o := range b.injector.Outcomes() {
		if o.Round.N == round && o.NotRun == "" {
			text += fmt.Sprintf("; %v", o)
		}
	}
	return text
}

// watch adds the violations that were observed between positions.
func (b *Bench) watch(report *check.Report, records string) (*tap.Result, error) {
	if b.injector == nil || !b.injector.Watches() {
		return nil, nil
	}
	return CheckBetween(b.Cluster.Net, report, records)
}

// CheckBetween adds to the clients' report the violations in the taps' records, which are in dirs.
func CheckBetween(n *netconf.Network, report *check.Report, dirs ...string) (*tap.Result, error) {
	accepted := map[uint64]int{}
	for _, r := range report.Rounds {
		accepted[r.Round] = r.Honest.Accepted
	}
	verdict, err := tap.Check(n, dirs, func(round uint64) int { return accepted[round] })
	if err != nil {
		return nil, fmt.Errorf("check what passed between positions: %w", err)
	}
	for _, f := range verdict.Findings {
		report.AddBetween(check.ViolationKind(f.Violation), f.Round, fmt.Sprintf("%s %d of position %d", f.Kind, f.Index, f.Position))
	}
	return verdict, nil
}

func rows(rounds []check.Round, cost Costs, direct bool) (all []Row) {
	for i, r := range rounds {
		row := Row{
			Round:        i + 1,
			Verdict:      r.Verdict,
			Accepted:     r.Accepted,
			Due:          r.Due.Onions,
			In:           r.Due.In,
			Outside:      r.Honest.Stranded + r.Honest.Delayed,
			P50:          Seconds(r.P50),
			P99:          Seconds(r.P99),
			P999:         Seconds(r.P999),
			Max:          Seconds(r.Max),
			GeneratorLag: Seconds(r.Lag.Seconds()),
			ServerCPU:    Seconds(cost.CPU[r.Round].All.Seconds()),
			GatewayCPU:   Seconds(cost.CPU[r.Round].Gateways.Seconds()),
			GatewayShare: cost.CPU[r.Round].gatewayShare(),
			OnTime:       shareOf(r.OnTime),
			WithMargin:   shareOf(r.WithMargin),
			Established:  shareOf(r.Established),
		}
		if !direct {
			row.Transports.add(r)
		}
		all = append(all, row)
	}
	return all
}

// account adds the faults of the measured rounds to a result.
func (b *Bench) account(r *Result, rounds []check.Round) {
	if b.injector == nil {
		return
	}
	if !fault.HasProxies {
		r.NotRun = append(r.NotRun, "links, skew and the watch between positions: they need Linux")
	}
	for _, o := range b.injector.Outcomes() {
		if why := cmp.Or(o.NotRun, o.Partly); why != "" {
			r.NotRun = append(r.NotRun, fmt.Sprintf("round %d, %v: %s", o.Round.N, o, why))
		}
		if o.NotRun != "" {
			continue
		}
		deadline := b.Cluster.Net.Deadline(rounds[o.Round.N-1].Round)
		f := Injected{Round: o.Round.N, Fault: o.String(), Victims: o.Victims, At: Seconds(o.At.Sub(deadline).Seconds())}
		if !o.Repaired.IsZero() {
			f.Repaired, f.Recovery = new(Seconds(o.Repaired.Sub(deadline).Seconds())), b.recovery(o.Repaired, rounds)
		}
		if f.Recovery != nil && (r.Recovery == nil || *f.Recovery > *r.Recovery) {
			r.Recovery = f.Recovery
		}
		r.Faults = append(r.Faults, f)
	}
	r.FaultsInjected += len(r.Faults)
}

func (b *Bench) recovery(repaired time.Time, rounds []check.Round) (s *Seconds) {
	for i, r := range rounds {
		if wait := b.Cluster.Net.Deadline(r.Round).Sub(repaired); wait > 0 && b.workload.At(i+1).Sending*b.workload.At(i+1).Connected > 0 {
			if r.Verdict == check.Committed {
				return new(Seconds(wait.Seconds() + r.P50))
			}
			s = new(Seconds(math.Inf(1)))
		}
	}
	return s
}

// Table has a line for each round, with its latencies and faults.
func (t FaultReport) Table() string {
	var s strings.Builder
	for _, row := range t.Rows {
		fmt.Fprintf(&s, "%4d %-9s %7d accepted", row.Round, row.Verdict, row.Accepted)
		if row.Verdict == check.Committed {
			fmt.Fprintf(&s, ", %d outside; half in %5.2f s, 99.9%% in %5.2f s, all in %5.2f s", row.Outside, row.P50, row.P999, row.Max)
		}
		if row.Due > 0 {
			fmt.Fprintf(&s, "; %.3f%% of %d due clients in", 100*float64(row.In)/float64(row.Due), row.Due)
		}
		if row.Commit != nil {
			fmt.Fprintf(&s, "; commit at %.2f s", *row.Commit)
		}
		for _, f := range t.Faults {
			if f.Round == row.Round {
				fmt.Fprintf(&s, "; %s (%+.1f s)", f.Fault, f.At)
			}
		}
		s.WriteByte('\n')
	}
	return s.String()
}

func (t FaultReport) lines() string {
	var s strings.Builder
	s.WriteString(stepLines(t.Rows))
	s.WriteString(machineLines(t.Rows))
	if len(t.Faults) > 0 {
		fmt.Fprintf(&s, "faults      %d injected", len(t.Faults))
		if t.Recovery != nil {
			fmt.Fprintf(&s, "; a new round committed within %.1f s of each repair", *t.Recovery)
		}
		s.WriteByte('\n')
	}
	if v := t.Watch; v != nil {
		fmt.Fprintf(&s, "watched     %d pieces between positions, %d repeats of them, %d whole outputs\n", v.Pieces, v.Repeats, v.WholeOutputs)
	}
	for _, why := range t.NotRun {
		fmt.Fprintf(&s, "not run     %s\n", why)
	}
	return s.String()
}
