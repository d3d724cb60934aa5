package status

import (
	"slices"
	"strings"

	"github.com/harborline/deaddrop/internal/ops/layout"
	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/health"
)

// A Survival says which further failures the position would survive, with the nodes that work now. To
// survive is to lose no round, no reply and no capacity, even if the disks that fail never come back.
type Survival struct {
	AnyMachine bool     `json:"any_machine"`
	AnyZone    bool     `json:"any_zone"` // a machine that names no zone counts as one
	Zones      []string `json:"zones"`    // those whose loss it would survive
	Risks      []Risk   `json:"risks"`    // the failures that it would not survive
	PowerCut   Restart  `json:"power_cut"`
}

// A Risk is a zone or a machine on which the position depends.
type Risk struct {
	Kind        Unit   `json:"kind"`
	Name        string `json:"name"`
	StopsRounds bool   `json:"stops_rounds"`
	Leaves      string `json:"leaves"`
}

// A Unit is a set of nodes that fail together.
type Unit string

// The units of failure.
const (
	Zone    Unit = "zone"
	Machine Unit = "machine"
)

// A Restart is what the ledger does if all the replicas that are up restart together.
type Restart string

// The kinds of restart.
const (
	Resumes      Restart = "resumes"
	NeedsCommand Restart = "needs_command" // deaddrop-server ledger resume
	Stalls       Restart = "stalls"
)

const (
	noCopy    layout.Lack = "some replies and boards perhaps without a copy"
	unplanned layout.Lack = "a round perhaps without its backup workers, until the edition that names the zone begins"
	noRoom    layout.Lack = "too few workers or gateways with room for uploads"
)

// checkSurvival leaves Survives nil if the position has no rounds to lose.
func (v *View) checkSurvival(n *netconf.Network, answers []survey.Answer) {
	down := map[netconf.ID]bool{}
	full := map[netconf.ID]bool{}
	apart := map[netconf.ID]bool{}
	for i, node := range v.Nodes {
		works := (node.State == Ready || node.State == Slow) && (node.ID.Role != netconf.Replica || answers[i].Report.Majority)
		down[node.ID] = !works || isIsolated(answers[i]) || (answers[i].Report.Apart && node.ID.Role == netconf.Worker)
		apart[node.ID] = answers[i].Report.Apart // such a replica still votes
		full[node.ID] = answers[i].Report.DiskFull
	}
	all := layout.Of(v.Position, n.Located(v.Open).Positions[v.Position-1])
	working := all.Without(func(n layout.Node) bool { return down[n.ID] })
	if !v.started() || v.State == Stalled || slices.ContainsFunc(working.Lacks(), layout.Lack.StopsRounds) {
		return
	}

	s := &Survival{AnyMachine: true, Zones: []string{}, Risks: []Risk{}, PowerCut: v.restart(n, answers)}
	stores := v.stores(n, answers)
	cut := cutLinks(n, answers)
	survives := func(kind Unit, name string, fails func(layout.Node) bool) bool {
		left := connected(working.Without(fails), cut, netconf.Majority(v.Replicas))
		lacks := left.Lacks()
		if working.Count(netconf.Table) == 0 { // checkTable reports that, and no further loss is to blame
			lacks = slices.DeleteFunc(lacks, func(lack layout.Lack) bool { return lack == layout.NoTable })
		}
		if len(lacks) == 0 && left.Without(func(n layout.Node) bool { return apart[n.ID] }).Count(netconf.Replica) == 0 {
			lacks = append(lacks, layout.NoLink)
		}
		if len(lacks) == 0 && lacksRoom(left, full) {
			lacks = append(lacks, noRoom)
		}
		if kind == Zone && len(lacks) == 0 && n.At(v.Open).SpansZones(workersIn(all, name)) {
			lacks = append(lacks, unplanned) // all nodes choose backup workers by the round's own edition
		}
		if stores.Without(func(n layout.Node) bool { return !down[n.ID] && !fails(n) }).WorkersSpanZones() {
			lacks = append(lacks, noCopy)
		}
		if len(lacks) > 0 {
			s.Risks = append(s.Risks, Risk{kind, name, slices.ContainsFunc(lacks, layout.Lack.StopsRounds), joinLacks(lacks)})
		}
		return len(lacks) == 0
	}

	// A drained worker has no part in rounds, but may have the last copy of some replies.
	drained := stores.Without(func(w layout.Node) bool {
		return slices.ContainsFunc(all.Nodes, func(n layout.Node) bool { return n.ID == w.ID })
	})
	units := layout.Layout{Nodes: slices.Concat(all.Nodes, drained.Nodes)}

	var needed []string
	for _, zone := range units.Zones() {
		if !survives(Zone, zone, func(n layout.Node) bool { return n.Zone == zone }) {
			needed = append(needed, zone)
		} else if slices.Contains(all.Zones(), zone) {
			s.Zones = append(s.Zones, zone)
		}
	}
	for _, machine := range units.Machines() {
		if !survives(Machine, machine, func(n layout.Node) bool { return n.Machine == machine }) {
			s.AnyMachine = false
		}
	}
	s.AnyZone = len(s.Risks) == 0

	v.Survives = s
	if len(needed) > 0 {
		v.problem("Zones that the position cannot lose now: %s.", joinFew(needed))
	}
}

func workersIn(l layout.Layout, zone string) (workers []netconf.ID) {
	for _, n := range l.Nodes {
		if n.ID.Role == netconf.Worker && n.Zone == zone {
			workers = append(workers, n.ID)
		}
	}
	return workers
}

// lacksRoom reports whether a layout needs nodes whose disks are full. The replicas leave out only a minority of the workers.
func lacksRoom(l layout.Layout, full map[netconf.ID]bool) bool {
	rest := l.Without(func(n layout.Node) bool { return full[n.ID] })
	return !slices.Equal(rest.Lacks(), l.Lacks()) || 2*rest.Count(netconf.Worker) <= l.Count(netconf.Worker)
}

// stores returns the workers that may keep replies and boards, drained ones too. Whatever the zones were when a file
// was stored, its holders are now in two (record.Holders), and a holder is not ready while it lacks its copy. So a
// file is safe unless workers of two zones fail or are not ready.
func (v *View) stores(n *netconf.Network, answers []survey.Answer) (l layout.Layout) {
	var unneeded []netconf.ID // a worker that has been switched off cannot say so itself
	for i, node := range v.Nodes {
		if node.State == Ready {
			unneeded = append(unneeded, answers[i].Report.Unneeded...)
		}
	}

	added := len(n.At(v.Open).Nodes(1, netconf.Worker)) // the first that only a later edition lists
	for _, node := range v.Nodes {
		if v.Position == 1 && node.ID.Role == netconf.Worker && node.ID.Index < added && !node.Spare && !slices.Contains(unneeded, node.ID) {
			l.Nodes = append(l.Nodes, layout.Node{ID: node.ID, Machine: layout.Machine(node.ID, node.Address), Zone: node.Zone})
		}
	}
	return l
}

func joinLacks(lacks []layout.Lack) string {
	var texts []string
	for _, lack := range lacks {
		texts = append(texts, string(lack))
	}
	return strings.Join(texts, ", and ")
}

// restart follows the ledger's rules for a cold start.
func (v *View) restart(n *netconf.Network, answers []survey.Answer) Restart {
	silent := 0
	for i, node := range v.Nodes {
		if node.ID.Role == netconf.Replica && (!node.answers() || mayNotStart(answers[i].Report)) {
			silent++
		}
	}

	spare := netconf.Majority(v.Replicas) - 2
	switch {
	case silent > spare:
		return Stalls
	case v.Replicas-v.Quorum > spare: // a replica that has not joined may have an empty disk
		return NeedsCommand
	case silent > 0 && n.ReplicasShareAZone(v.Position):
		return NeedsCommand
	}
	return Resumes
}

// mayNotStart reports whether a replica that runs might refuse to start again. A start needs some free space.
func mayNotStart(r health.Report) bool {
	return r.LacksKey || r.BadFiles || (r.DiskHeadroom != nil && *r.DiskHeadroom == 0)
}

// print gives one line to the risks of each kind that have the same effect.
func (s *Survival) print(p *screen) {
	var survived []string
	if s.AnyMachine {
		survived = append(survived, "the loss of any one machine")
	}
	if s.AnyZone && len(s.Zones) > 0 {
		survived = append(survived, "the loss of any one zone ("+joinFew(s.Zones)+")")
	} else if len(s.Zones) > 0 {
		survived = append(survived, "the loss of "+anyOf(Zone, s.Zones))
	}
	if s.PowerCut == Resumes {
		survived = append(survived, "a power cut")
	}
	if len(survived) > 0 {
		p.line("Survives %s", strings.Join(survived, "; "))
	}

	var effects []Risk
	names := map[Risk][]string{}
	for _, r := range s.Risks {
		effect := Risk{Kind: r.Kind, Leaves: r.Leaves}
		if names[effect] == nil {
			effects = append(effects, effect)
		}
		names[effect] = append(names[effect], r.Name)
	}
	for _, e := range effects {
		p.line("Risk     the loss of %s would leave %s", anyOf(e.Kind, names[e]), e.Leaves)
	}

	switch s.PowerCut {
	case NeedsCommand:
		p.line("Risk     a power cut could stall the ledger until all replicas are back with their data, or you run deaddrop-server ledger resume")
	case Stalls:
		p.line("Risk     a power cut would stall the ledger until more replicas are back")
	}
}

func anyOf(kind Unit, names []string) string {
	if len(names) == 1 {
		return string(kind) + " " + names[0]
	}
	return "one of the " + string(kind) + "s " + joinFew(names)
}
