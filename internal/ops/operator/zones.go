package operator

import (
	"fmt"
	"slices"
	"strings"

	"github.com/harborline/deaddrop/internal/ops/layout"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// checkZoneNames finds the slips that would make one zone, or one machine, count as two.
func checkZoneNames(inv Inventory, ids []netconf.ID) error {
	spellings := map[string]string{}
	firstOn := map[string]string{} // a node of each machine
	unzoned := map[string]string{} // the node of each role and machine that keeps copies of data, and names no zone
	for _, id := range ids {
		name := ShortName(id)
		e := inv.Nodes[name]
		if e.Lost {
			continue
		}
		if err := netconf.CheckZone(e.Zone); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}

		if other, seen := spellings[strings.ToLower(e.Zone)]; seen && other != e.Zone {
			return fmt.Errorf("%s: the zones %s and %s differ only in case; spell each zone in one way", name, e.Zone, other)
		}
		spellings[strings.ToLower(e.Zone)] = e.Zone

		machine := layout.Machine(id, e.Address)
		if keepsCopies := id.Role == netconf.Replica || (id.Role == netconf.Worker && id.Position == 1); keepsCopies && e.Zone == "" {
			place := string(id.Role) + " on " + machine
			if other, seen := unzoned[place]; seen {
				return fmt.Errorf("%s and %s are both on the machine %s, and would count as two zones; name a zone for that machine", other, name, machine)
			}
			unzoned[place] = name
		}
		if other, seen := firstOn[machine]; !seen {
			firstOn[machine] = name
		} else if inv.Nodes[other].Zone != e.Zone {
			return fmt.Errorf("%s and %s are both on the machine %s; give them the same zone, or give each machine its own host name", other, name, machine)
		}
	}
	return nil
}

// checkLayout refuses a position that would not survive the loss of a zone that it names. But an edition
// is how a position recovers from a loss. So it accepts a weakness that the previous edition, if there is
// one, already has without the nodes that are gone, or that it had in a machine that is now given its zone.
func checkLayout(position int, p netconf.Position, previous *netconf.Position) error {
	next := layout.Of(position, p)
	var left layout.Layout
	if previous != nil {
		part := Part{position, p}
		left = layout.Of(position, *previous).Without(func(n layout.Node) bool {
			nodes := *part.list(n.ID.Role)
			return n.ID.Index >= len(nodes) || nodes[n.ID.Index].Address == ""
		})
	}

	for _, zone := range next.Zones() {
		for _, lack := range next.WithoutZone(zone).Lacks() {
			hadIt := func(n layout.Node) bool {
				lost := func(other layout.Node) bool {
					return other.Zone == zone || (other.Zone == "" && other.Machine == n.Machine)
				}
				return n.Zone == zone && slices.Contains(left.Without(lost).Lacks(), lack)
			}
			if previous == nil || !slices.ContainsFunc(next.Nodes, hadIt) {
				return fmt.Errorf("the loss of zone %s would leave %s; %s", zone, lack, remedy(lack, len(p.Replicas)))
			}
		}
	}
	return nil
}

// checkLayouts is checkLayout for a whole draft, since any position's outage stops all three.
func checkLayouts(d netconf.Configuration) error {
	for i, p := range d.Positions {
		var previous *netconf.Position
		if len(d.Earlier) > 0 {
			previous = &d.Earlier[len(d.Earlier)-1].Positions[i]
		}
		if err := checkLayout(i+1, p, previous); err != nil {
			return fmt.Errorf("position %d: %w", i+1, err)
		}
	}
	return nil
}

func remedy(lack layout.Lack, replicas int) string {
	return map[layout.Lack]string{
		layout.NoMajority:   fmt.Sprintf("put at most %d of the %d in each zone", replicas-netconf.Majority(replicas), replicas),
		layout.NoWorker:     "put a worker in another zone",
		layout.FewWorkers:   "put at most two thirds of the workers in each zone",
		layout.NoSecondZone: "put workers in at least three zones, because uploads and replies are stored in two",
		layout.NoGateway:    "put a gateway in another zone",
		layout.NoTable:      "put a table server in another zone",
		layout.NoCapacity:   "put at most two thirds of the gateways in each zone",
	}[lack]
}

// zoneFacts say what each zone holds, and whether the position depends on it.
func zoneFacts(position int, p netconf.Position) (facts []Fact) {
	all := layout.Of(position, p)
	for _, zone := range all.Zones() {
		left := all.WithoutZone(zone)
		var clauses []string
		for _, role := range roles {
			if total := all.Count(role); total > 0 {
				clauses = append(clauses, fmt.Sprintf("%d of %d %s", total-left.Count(role), total, role.Plural()))
			}
		}
		for _, lack := range left.Lacks() {
			clauses = append(clauses, "and its loss would leave "+string(lack))
		}
		facts = append(facts, fact(fmt.Sprintf("zone %s.p%d", sanitize(zone), position), strings.Join(clauses, ", ")))
	}
	return facts
}
