// Package trace shows where a round's time went. From the servers it takes only the moments in their status
// reports, which their traffic already reveals (package health), so it needs no special build of them.
// What the machines did between those moments comes from the kernel (package counters).
package trace

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/health"
)

// A Round is the trace of one round.
type Round struct {
	Steps    []Step    `json:"steps,omitempty"` // in the order of their medians
	StandIns []StandIn `json:"stand_ins,omitempty"`
	Phases   []Phase   `json:"phases,omitempty"`
}

// A Step is when the nodes of one role and position reached a moment, in seconds from the deadline.
type Step struct {
	Position int           `json:"position"`
	Role     netconf.Role  `json:"role"`
	Name     health.Moment `json:"step"`
	Nodes    int           `json:"nodes"`
	First    float64       `json:"first_s"`
	Median   float64       `json:"median_s"`
	Most     float64       `json:"p90_s"`
	Last     float64       `json:"last_s"`
	// Slowest is the node that came last, unless another was as late.
	Slowest *netconf.ID `json:"slowest,omitempty"`
}

// A StandIn says that a worker peeled another's shard.
type StandIn struct {
	Worker netconf.ID `json:"worker"`
	For    netconf.ID `json:"for"`
}

// A Collector gathers the nodes' reports. Its zero value is ready, and it is safe for concurrent use.
type Collector struct {
	mu       sync.Mutex
	rounds   map[uint64]*collected
	machines []machine
}

type collected struct {
	times    map[stepKey]map[netconf.ID]float64
	standIns []StandIn
}

type stepKey struct {
	position int
	role     netconf.Role
	name     health.Moment
}

// Add takes some of the rounds in a node's report. The first time that a node gives for a moment
// is kept, because one that has restarted notes old records again.
func (c *Collector) Add(node netconf.ID, rounds ...health.Round) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.rounds == nil {
		c.rounds = map[uint64]*collected{}
	}
	for _, r := range rounds {
		if c.rounds[r.Number] == nil {
			c.rounds[r.Number] = &collected{times: map[stepKey]map[netconf.ID]float64{}}
		}
		c.rounds[r.Number].add(node, r)
	}
}

func (c *collected) add(node netconf.ID, r health.Round) {
	for name, seconds := range r.Moments {
		key := stepKey{node.Position, node.Role, name}
		if c.times[key] == nil {
			c.times[key] = map[netconf.ID]float64{}
		}
		if _, known := c.times[key][node]; !known {
			c.times[key][node] = seconds
		}
	}
	for _, other := range r.BackupFor {
		if s := (StandIn{node, other}); !slices.Contains(c.standIns, s) {
			c.standIns = append(c.standIns, s)
		}
	}
}

// Round returns what is known of a round.
func (c *Collector) Round(number uint64) (r Round) {
	c.mu.Lock()
	defer c.mu.Unlock()
	round := c.rounds[number]
	if round == nil {
		return r
	}

	for key, times := range round.times {
		r.Steps = append(r.Steps, summarise(key, times))
	}
	slices.SortFunc(r.Steps, inOrder)
	r.StandIns = slices.SortedFunc(slices.Values(round.standIns), func(a, b StandIn) int {
		return cmp.Or(a.For.Position-b.For.Position, a.For.Index-b.For.Index, a.Worker.Index-b.Worker.Index)
	})
	return r
}

func summarise(key stepKey, times map[netconf.ID]float64) Step {
	nodes := slices.SortedFunc(maps.Keys(times), func(a, b netconf.ID) int { return cmp.Compare(times[a], times[b]) })
	last := len(nodes) - 1
	s := Step{
		Position: key.position, Role: key.role, Name: key.name, Nodes: len(nodes),
		First: times[nodes[0]], Median: times[nodes[last/2]], Most: times[nodes[(len(nodes)*9-1)/10]], Last: times[nodes[last]],
	}
	if last > 0 && times[nodes[last-1]] < s.Last {
		s.Slowest = &nodes[last]
	}
	return s
}

// path is the order of the steps in a round that goes well.
var path = strings.Fields(`
	1/received 1/input 1/scattered 1/forwarded
	2/received 2/input 2/scattered 2/forwarded
	3/received 3/input 3/scattered 3/returned 3/replied
	2/returned 2/replies 2/replied
	1/returned 1/replies 1/replied 1/committed 1/aborted`)

// place is the step's index in path, or -1 for one that prepares the round.
func (s Step) place() int { return slices.Index(path, fmt.Sprint(s.Position, "/", s.Name)) }

func (s Step) key() stepKey { return stepKey{s.Position, s.Role, s.Name} }

func inOrder(a, b Step) int {
	return cmp.Or(cmp.Compare(a.Median, b.Median), a.place()-b.place(), a.Position-b.Position, cmp.Compare(a.Role, b.Role), cmp.Compare(a.Name, b.Name))
}

// Table has a column for each of some rounds, under its key. It leaves out the steps that prepare a round,
// unless they ended after the deadline.
func Table(rounds map[int]Round) string {
	numbers := slices.Sorted(maps.Keys(rounds))
	var lines []Step
	cells := map[stepKey]map[int]string{}
	for _, number := range numbers {
		for _, s := range rounds[number].Steps {
			if s.place() < 0 && s.Last <= 0 {
				continue
			}
			if cells[s.key()] == nil {
				cells[s.key()] = map[int]string{}
				lines = append(lines, s)
			}
			cells[s.key()][number] = s.cell()
		}
	}
	if len(lines) == 0 {
		return ""
	}
	slices.SortFunc(lines, func(a, b Step) int { return cmp.Or(a.place()-b.place(), cmp.Compare(a.Role, b.Role), inOrder(a, b)) })

	var text strings.Builder
	text.WriteString("steps       in seconds from the deadline: the median node, the last, and that one's number\n")
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	line := func(name string, cell func(number int) any) {
		fmt.Fprint(table, "            ", name)
		for _, number := range numbers {
			fmt.Fprint(table, "\t", cell(number))
		}
		fmt.Fprintln(table)
	}
	line("round", func(number int) any { return number })
	for _, s := range lines {
		line(fmt.Sprintf("p%d %s %s", s.Position, s.Role, s.Name), func(number int) any { return cmp.Or(cells[s.key()][number], "-") })
	}
	line("shards with a stand-in", func(number int) any { return len(rounds[number].StandIns) })
	table.Flush()
	return text.String()
}

func (s Step) cell() string {
	text := fmt.Sprintf("%.1f %.1f", s.Median, s.Last)
	if s.Slowest != nil {
		text += fmt.Sprintf(" #%d", s.Slowest.Index)
	}
	return text
}
