package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/load"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Seconds is a latency. JSON has no infinity, so an infinite one is null.
type Seconds float64

// MarshalJSON implements json.Marshaler.
func (s Seconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(s), 0) {
		return []byte("null"), nil
	}
	return json.Marshal(math.Round(float64(s)*1000) / 1000)
}

// A Result covers the measured rounds, except that violations in the warm-up
// count too. docs/bench.md explains each field.
type Result struct {
	Clients int     `json:"clients"`
	Rounds  int     `json:"rounds"`
	Period  Seconds `json:"period_s"`
	Noise   int     `json:"noise"`
	Direct  bool    `json:"direct"`

	TLSShare       float64 `json:"tls_share"`
	WebSocketShare float64 `json:"websocket_share,omitempty"`
	Gateways       int     `json:"gateways"`
	Capacity       int     `json:"capacity"`
	MaxUploads     int     `json:"max_uploads"`

	Committed int `json:"committed"`
	Aborted   int `json:"aborted"`
	Stalled   int `json:"stalled"`

	Violations int                         `json:"violations"`
	ByKind     map[check.ViolationKind]int `json:"breaches,omitempty"`
	Examples   []check.Violation           `json:"examples,omitempty"`
	Histories  []check.History             `json:"histories,omitempty"`

	Counts
	Uninformed     int `json:"uninformed"`
	FaultsInjected int `json:"faults_injected"`
	NoiseChecked   int `json:"noise_checked"`

	BoardsRead    int     `json:"boards_read"`
	KnocksChecked int     `json:"knocks_checked"`
	FakeKnocks    int     `json:"fake_knocks"`
	BoardLatency  Seconds `json:"board_latency_max_s"`

	LatencyP50     Seconds  `json:"latency_p50_s"`
	LatencyP999    Seconds  `json:"latency_p999_s"`
	LatencyMax     Seconds  `json:"latency_max_s"`
	AfterCommit    *Seconds `json:"after_commit_p999_s,omitempty"`
	GeneratorLag   Seconds  `json:"generator_lag_s"`
	GeneratorDrops int      `json:"generator_drops"`

	Generator *GeneratorCost `json:"generator,omitempty"`

	Admission
	Transports Transports `json:"by_transport"`

	Classes
	ClientFigures

	ServerCPU      Seconds      `json:"server_cpu_s_per_round"`
	ServerPeakRSS  int64        `json:"server_peak_rss_bytes"`
	GatewayCPU     Seconds      `json:"gateway_cpu_s_per_round"`
	GatewayShare   float64      `json:"gateway_cpu_share"`
	GatewayPeakRSS int64        `json:"gateway_peak_rss_bytes"`
	GatewayEach    GatewayCosts `json:"gateway_cpu_us,omitzero"`
	OtherCPU       Seconds      `json:"other_servers_cpu_s_per_round"`
	OtherPeakRSS   int64        `json:"other_servers_peak_rss_bytes"`
	WANBytes       int64        `json:"wan_bytes_per_round"`
	Calls          int64        `json:"server_calls_per_round"`
	ByEndpoint     CallCounts   `json:"server_calls_by_endpoint,omitempty"`
	Handshakes     float64      `json:"server_handshakes_per_round"`
	Dials          DialCounts   `json:"server_dials_by_reason,omitempty"`
	Growth         *Growth      `json:"growth,omitempty"`
	TableFigures
	VisitFigures

	FaultReport
}

// Summarise computes a run's figures, except for its faults and growth.
func Summarise(spec load.Spec, n *netconf.Network, report *check.Report, cost Costs) *Result {
	w := spec.Workload
	prefixes := spec.Prefixes()
	cpu := cost.totalCPU()
	r := &Result{
		Clients: w.Clients, Rounds: w.Rounds, Period: Seconds(w.Period.Seconds()), Noise: w.Noise, Direct: w.Direct,
		Violations: report.Violations(), ByKind: report.ByKind, Examples: report.Examples, Histories: report.Histories,
		ServerCPU:      Seconds(cpu.All.Seconds() / float64(w.Rounds)),
		ServerPeakRSS:  cost.PeakRSS,
		GatewayCPU:     Seconds(cpu.Gateways.Seconds() / float64(w.Rounds)),
		GatewayShare:   cpu.gatewayShare(),
		GatewayPeakRSS: cost.GatewayPeakRSS,
		OtherCPU:       Seconds((cpu.All - cpu.Gateways).Seconds() / float64(w.Rounds)),
		OtherPeakRSS:   cost.PeakRSS - cost.GatewayPeakRSS,
		TLSShare:       w.TLSShare,
		WebSocketShare: w.WebSocketShare,
		Gateways:       len(n.All(1, netconf.Gateway)),
		Capacity:       n.Newest().Capacity,
		MaxUploads:     n.Newest().MaxUploads(),
		GeneratorDrops: report.Overflows,
		WANBytes:       cost.Traffic.WANBytes / int64(w.Rounds),
		Calls:          cost.Traffic.Calls / int64(w.Rounds),
		ByEndpoint:     callsPerRound(cost.Traffic.ByEndpoint, w.Rounds),
		Dials:          dialsPerRound(cost.Traffic.Dials, w.Rounds),
		Handshakes:     float64(cost.Traffic.Handshakes) / float64(w.Rounds),
		FaultReport:    FaultReport{NotRun: append(w.TrafficNotRun(), prefixes.NotRun...), Rows: rows(report.Rounds[w.Warmup:], cost, w.Direct)},
	}
	if spec.Covers(n).MayDuplicate && report.Unpaid > 0 {
		r.NotRun = append(r.NotRun, fmt.Sprintf("amplified: %d datagrams came that no request had paid for, but the network may have copied them", report.Unpaid))
	}
	r.addTable(w, cost.Table)
	r.addClientFigures(spec, n, report.Counters)
	for i, round := range report.Rounds[w.Warmup:] {
		switch {
		case round.Verdict == check.Committed:
			r.Committed++
			if !w.Direct {
				r.Transports.add(round)
			}
			r.BoardsRead += round.Board.Reads
			r.KnocksChecked += round.Board.Knocks
			r.FakeKnocks += round.Board.Fakes
			r.BoardLatency = max(r.BoardLatency, Seconds(round.Board.Last))
			r.LatencyP50 = max(r.LatencyP50, Seconds(round.P50))
			r.LatencyP999 = max(r.LatencyP999, Seconds(round.P999))
			r.LatencyMax = max(r.LatencyMax, Seconds(round.Max))
		case round.Verdict == check.Aborted:
			r.Aborted++
		case w.At(i+1).Sending*w.At(i+1).Connected > 0: // or else there was nobody to tell
			r.Stalled++
		}
		r.Classes.add(round)
		r.Admission.add(round, w.At(i+1).Hostile.Flood > 0 && prefixes.CanFlood())
		r.Counts.add(round.Tally)
		r.Uninformed += round.Uninformed
		r.GeneratorLag = max(r.GeneratorLag, Seconds(round.Lag.Seconds()))
	}
	r.addGatewayCosts(r.RealShare*float64(spec.Covers(n).Clients)-float64(w.Clients-w.Starting()), cpu.Gateways, cost.Launch)
	r.addVisits(w, n, report, cost.Table)
	if never := Seconds(math.Inf(1)); r.Committed == 0 {
		r.LatencyP50, r.LatencyP999, r.LatencyMax = never, never, never
	}
	return r
}

func (r *Result) String() string {
	var s strings.Builder
	fmt.Fprintf(&s, "rounds      %d committed, %d aborted, %d stalled\n", r.Committed, r.Aborted, r.Stalled)
	fmt.Fprintf(&s, "uploads     %d accepted, %d refused, %d not included, %d unanswered, %d never sent; at most %.2f s behind schedule\n",
		r.Accepted, r.Refused, r.NotIncluded, r.Unanswered, r.Missed, r.GeneratorLag)
	s.WriteString(r.ClientFigures.lines())
	s.WriteString(r.Classes.lines())
	s.WriteString(r.Admission.lines(r.Capacity))
	if r.GeneratorDrops > 0 {
		fmt.Fprintf(&s, "generators  read too slowly, and dropped %d datagrams\n", r.GeneratorDrops)
	}
	fmt.Fprintf(&s, "replies     %d checked, %d of them messages; %d accepted onions had no outcome\n", r.RepliesChecked, r.MessagesDelivered, r.Uninformed)
	if r.BoardsRead > 0 {
		fmt.Fprintf(&s, "boards      %d read, the last %.2f s after its deadline; %d knocks found, among %d fakes\n",
			r.BoardsRead, r.BoardLatency, r.KnocksChecked, r.FakeKnocks)
	}
	fmt.Fprintf(&s, "noise       counted in %d outputs of positions 1 and 2\n", r.NoiseChecked)
	fmt.Fprintf(&s, "latency     half in %.2f s, 99.9%% in %.2f s, all in %.2f s (worst committed round)\n",
		r.LatencyP50, r.LatencyP999, r.LatencyMax)
	s.WriteString(r.Transports.lines())
	if r.AfterCommit != nil {
		fmt.Fprintf(&s, "            99.9%% within %.2f s of the commit\n", *r.AfterCommit)
	}
	fmt.Fprintf(&s, "servers     %.1f CPU-seconds and %.1f MB between positions a round; peak memory %.0f MB\n",
		r.ServerCPU, float64(r.WANBytes)/1e6, float64(r.ServerPeakRSS)/1e6)
	fmt.Fprintf(&s, "            %d calls and %.1f handshakes between them a round\n", r.Calls, r.Handshakes)
	fmt.Fprintf(&s, "            most of them: %v\n", r.ByEndpoint)
	fmt.Fprintf(&s, "            dials by workers and replicas: %v\n", r.Dials)
	if !r.Direct {
		fmt.Fprintf(&s, "gateways    %d of the servers, with %.1f of those CPU-seconds and %.0f MB of that memory\n",
			r.Gateways, r.GatewayCPU, float64(r.GatewayPeakRSS)/1e6)
		s.WriteString(r.GatewayEach.lines())
	}
	s.WriteString(r.TableFigures.lines())
	s.WriteString(r.VisitFigures.lines())
	s.WriteString(r.Growth.lines())
	s.WriteString(r.Generator.lines())
	s.WriteString(r.FaultReport.lines())
	for _, h := range r.Histories {
		fmt.Fprintf(&s, "history     %v\n", h)
	}
	fmt.Fprintf(&s, "violations  %d", r.Violations)
	for _, v := range r.Examples {
		fmt.Fprintf(&s, "\n  %v (one of %d)", v, r.ByKind[v.Kind])
	}
	return s.String()
}

// Costs is what the servers used over the measured rounds.
type Costs struct {
	CPU map[uint64]CPUTime // by round
	// Launch is the gateways' processor time while the clients started, or zero if that was not measured.
	Launch time.Duration

	// These are in bytes.
	PeakRSS, GatewayPeakRSS int64

	Traffic cluster.Traffic // between the servers

	Table TableCosts
}

// CPUTime is the processor time of all the servers, and the gateways' part of it.
type CPUTime struct{ All, Gateways time.Duration }

// Plus returns the sum of two times.
func (t CPUTime) Plus(u CPUTime) CPUTime { return CPUTime{t.All + u.All, t.Gateways + u.Gateways} }

func (t CPUTime) gatewayShare() float64 {
	return math.Round(1000*float64(t.Gateways)/float64(max(t.All, 1))) / 1000
}

func (c Costs) totalCPU() (total CPUTime) {
	for _, t := range c.CPU {
		total = total.Plus(t)
	}
	return total
}

// measureLaunch returns the gateways' processor time from now until the first upload is due.
func measureLaunch(ctx context.Context, c *cluster.Cluster, firstUpload time.Time) time.Duration {
	before := c.Usage(netconf.Gateway).CPU
	sleep.For(ctx, time.Until(firstUpload))
	return c.Usage(netconf.Gateway).CPU - before
}

// measure covers whole periods, from just before the servers start on the first round's noise, so that
// each step of a round is counted exactly once.
func measure(ctx context.Context, c *cluster.Cluster, first, last uint64) (Costs, error) {
	cost := Costs{CPU: map[uint64]CPUTime{}}
	var before CPUTime
	var atFirst cluster.Traffic
	for round := first; round <= last+1; round++ {
		if !sleep.For(ctx, time.Until(c.Net.Prepare(round))-c.Net.Period/100) {
			return Costs{}, ctx.Err()
		}

		all := c.Usage(netconf.Replica, netconf.Worker, netconf.Gateway)
		gateways := c.Usage(netconf.Gateway)
		cost.PeakRSS = all.PeakRSS
		cost.GatewayPeakRSS = gateways.PeakRSS

		// Traffic is read in every round, because a node that is killed takes its latest counts with it.
		asking, cancel := context.WithTimeout(ctx, c.Net.Period/2)
		traffic := c.Traffic(asking)
		cancel()
		if round == first {
			atFirst = traffic
		} else {
			cost.Traffic = traffic.Since(atFirst)
			cost.CPU[round-1] = CPUTime{all.CPU - before.All, gateways.CPU - before.Gateways}
		}
		before = CPUTime{all.CPU, gateways.CPU}
	}

	return cost, nil
}
