package trace

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/harborline/deaddrop/internal/lab/counters"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/health"
)

// A Phase runs from when 90% of the nodes had finished the one before, until 90% had finished this one. So a round's
// phases do not overlap. Times are in seconds from the deadline.
type Phase struct {
	Name    string      `json:"phase"`
	From    float64     `json:"from_s"`
	Half    float64     `json:"half_s"`
	Most    float64     `json:"p90_s"`
	Last    float64     `json:"last_s,omitempty"` // missing if some client never got its reply
	Slowest *netconf.ID `json:"slowest,omitempty"`
	Use     []Use       `json:"use,omitempty"`
}

// A Use is what some machines did, on average. docs/bench.md explains each field.
type Use struct {
	Of string `json:"of"`

	// These are percentages.
	User         float64 `json:"user"`
	Kernel       float64 `json:"kernel"`
	Interrupts   float64 `json:"interrupts"`
	Stolen       float64 `json:"stolen"`
	Idle         float64 `json:"idle"`
	Servers      float64 `json:"servers"`
	WaitsForCore float64 `json:"waits_for_core"`
	DiskBusy     float64 `json:"disk_busy"`

	MbitIn          float64 `json:"mbit_s_in"`
	MbitOut         float64 `json:"mbit_s_out"`
	PacketsIn       float64 `json:"packets_s_in"`
	PacketsOut      float64 `json:"packets_s_out"`
	Retransmissions float64 `json:"retransmissions_s"`
	Drops           float64 `json:"drops_s"`
}

// phases lists the step that ends each phase, and the positions whose machines work in it.
var phases = []struct {
	name      string
	end       stepKey
	positions []int
}{
	{"p1 freezes, gathers", stepKey{1, netconf.Worker, health.Received}, []int{1}},
	{"p1 shuffles", stepKey{1, netconf.Worker, health.Forwarded}, []int{1}},
	{"p1 to p2", stepKey{2, netconf.Worker, health.Received}, []int{1, 2}},
	{"p2 peels", stepKey{2, netconf.Worker, health.Scattered}, []int{2}},
	{"p2 shuffles", stepKey{2, netconf.Worker, health.Forwarded}, []int{2}},
	{"p2 to p3", stepKey{3, netconf.Worker, health.Received}, []int{2, 3}},
	{"p3 peels", stepKey{3, netconf.Worker, health.Scattered}, []int{3}},
	{"p3 shuffles, matches", stepKey{3, netconf.Worker, health.Returned}, []int{3}},
	{"p3 shuffles back", stepKey{3, netconf.Worker, health.Replied}, []int{3}},
	{"p3 to p2", stepKey{2, netconf.Worker, health.Returned}, []int{3, 2}},
	{"p2 shuffles back", stepKey{2, netconf.Worker, health.Replied}, []int{2}},
	{"p2 to p1", stepKey{1, netconf.Worker, health.Returned}, []int{2, 1}},
	{"p1 shuffles back", stepKey{1, netconf.Worker, health.Replied}, []int{1}},
	{"p1 copies, commits", stepKey{1, netconf.Replica, health.Committed}, []int{1}},
	{"p1 aborts", stepKey{1, netconf.Replica, health.Aborted}, []int{1, 2, 3}},
}

// A machine with no nodes is a host of the clients.
type machine struct {
	nodes   []netconf.ID
	samples counters.Series
}

// AddMachine takes the samples of a machine that runs some nodes, or else the clients.
func (c *Collector) AddMachine(nodes []netconf.ID, samples counters.Series) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.machines = append(c.machines, machine{nodes, samples})
}

// Replies is when half, 90% and all of a round's clients held their replies, which may be never.
type Replies struct{ Half, Most, Last float64 }

// Phases divides a round into phases, as far as it got.
func (c *Collector) Phases(number uint64, deadline time.Time, replies Replies) (all []Phase) {
	c.mu.Lock()
	defer c.mu.Unlock()
	round := c.rounds[number]
	if round == nil {
		return nil
	}

	from := 0.0
	for _, phase := range phases {
		times := round.times[phase.end]
		if len(times) == 0 {
			continue
		}
		step := summarise(phase.end, times)
		p := Phase{Name: phase.name, From: from, Half: step.Median, Most: step.Most, Last: step.Last, Slowest: step.Slowest}
		w := window{c.machines, deadline, from, p.Most}
		for _, position := range phase.positions {
			working := round.times[stepKey{position, netconf.Worker, health.Received}] // which leaves out the spares
			p.Use = append(p.Use, w.use(fmt.Sprint("p", position), func(id netconf.ID) bool { _, ok := working[id]; return ok })...)
		}
		if len(p.Use) == 0 {
			p.Use = w.use("host", nil)
		}
		if p.Slowest != nil && p.Last > p.Most {
			w.to = p.Last
			p.Use = append(p.Use, w.use("last", func(id netconf.ID) bool { return id == *p.Slowest })...)
		}
		all = append(all, p)
		from = max(from, p.Most)
	}
	if replies.Most == 0 || math.IsInf(replies.Most, 0) {
		return all
	}

	p := Phase{Name: "to the clients", From: from, Half: replies.Half, Most: replies.Most}
	if !math.IsInf(replies.Last, 0) {
		p.Last = replies.Last
	}
	w := window{c.machines, deadline, from, p.Most}
	p.Use = append(w.use("p1", func(id netconf.ID) bool { return id.Role == netconf.Gateway }), w.use("host", nil)...)
	return append(all, p)
}

type window struct {
	machines []machine
	deadline time.Time
	from, to float64
}

// use averages over the machines that run a chosen node, or with nil over the clients' hosts. It returns
// nothing if they have no samples in the window.
func (w window) use(name string, chosen func(netconf.ID) bool) []Use {
	at := func(seconds float64) time.Time { return w.deadline.Add(time.Duration(seconds * float64(time.Second))) }
	var g counters.Growth
	for _, m := range w.machines {
		counts := len(m.nodes) == 0
		if chosen != nil {
			counts = slices.ContainsFunc(m.nodes, chosen)
		}
		if counts {
			g.Add(m.samples, at(w.from), at(w.to))
		}
	}
	n := g.Counts
	cores := n[counters.User] + n[counters.Kernel] + n[counters.Interrupts] + n[counters.Stolen] + n[counters.Idle]
	if cores <= 0 {
		return nil
	}

	share := func(column int) float64 { return math.Round(100 * n[column] / cores) }
	rate := func(column int, unit float64) float64 { return math.Round(10*unit*n[column]/g.Seconds) / 10 }
	return []Use{{
		Of:   name,
		User: share(counters.User), Kernel: share(counters.Kernel), Interrupts: share(counters.Interrupts),
		Stolen: share(counters.Stolen), Idle: share(counters.Idle), Servers: share(counters.Servers),
		WaitsForCore: rate(counters.WaitsForCore, 0.1), DiskBusy: rate(counters.DiskBusy, 0.1),
		MbitIn: rate(counters.KilobytesIn, 0.008), MbitOut: rate(counters.KilobytesOut, 0.008),
		PacketsIn: rate(counters.PacketsIn, 1), PacketsOut: rate(counters.PacketsOut, 1),
		Retransmissions: rate(counters.Retransmissions, 1), Drops: rate(counters.Drops, 1),
	}}
}

// PhaseTable shows one round's phases.
func PhaseTable(phases []Phase) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 1, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tseconds\t\t\t\t\t% of\tcores\t\t\t\t\t% of\ttime\tMbit/s\t\tpackets/s\t\t\t\t")
	fmt.Fprintln(table, "phase\thalf\t90%\tlast\twho\tof\tuser\tkernel\tirq\tstolen\tidle\tservers\tqueued\tdisk\tin\tout\tin\tout\tresent\tdropped\t")
	for _, p := range phases {
		last, who := "never", ""
		if p.Last >= p.Most {
			last = fmt.Sprintf("%.1f", p.Last)
		}
		if p.Slowest != nil {
			who = fmt.Sprint("#", p.Slowest.Index)
		}
		head := fmt.Sprintf("%s\t%.1f\t%.1f\t%s\t%s\t", p.Name, p.Half, p.Most, last, who)
		if len(p.Use) == 0 {
			fmt.Fprintln(table, head+strings.Repeat("\t", 15))
		}
		for _, u := range p.Use {
			fmt.Fprint(table, head, u.Of, "\t")
			for _, figure := range []float64{
				u.User, u.Kernel, u.Interrupts, u.Stolen, u.Idle, u.Servers, u.WaitsForCore, u.DiskBusy,
				u.MbitIn, u.MbitOut, u.PacketsIn, u.PacketsOut, u.Retransmissions, u.Drops,
			} {
				fmt.Fprintf(table, "%.0f\t", figure)
			}
			fmt.Fprintln(table)
			head = "\t\t\t\t\t"
		}
	}
	table.Flush()
	return text.String()
}
