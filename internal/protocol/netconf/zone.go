package netconf

import (
	"fmt"
	"slices"
)

// maxZone is the longest value of a Kubernetes label, where zones' names often come from.
const maxZone = 63

// CheckZone accepts the name of a zone, or the empty string for none.
func CheckZone(zone string) error {
	if len(zone) > maxZone || !plainName(zone) {
		return fmt.Errorf("zone %+.80q must be at most %d ASCII letters, digits, '.', '-' and '_', and begin with a letter or digit", zone, maxZone)
	}
	return nil
}

// Zone returns a value that two nodes of one position share exactly if the edition puts them in
// the same zone. A node that names no zone, or is not listed, gets a value that no other node has.
func (e *Edition) Zone(id ID) string {
	if nodes := e.Nodes(id.Position, id.Role); id.Index >= 0 && id.Index < len(nodes) && nodes[id.Index].Zone != "" {
		return nodes[id.Index].Zone
	}
	return "machine of " + id.String() // no zone's name has a space
}

// ReplicasShareAZone reports whether two of a position's replicas are in one zone, in the edition in
// force or in the newest.
func (n *Network) ReplicasShareAZone(position int) bool {
	for _, e := range []*Edition{n.Current(), n.Newest()} {
		taken := map[string]bool{}
		for _, id := range e.Serving(position, Replica) {
			if taken[e.Zone(id)] {
				return true
			}
			taken[e.Zone(id)] = true
		}
	}
	return false
}

func (p Position) namesZones() bool {
	return slices.ContainsFunc(p.lists(), func(nodes []Node) bool {
		return slices.ContainsFunc(nodes, func(n Node) bool { return n.Zone != "" })
	})
}
