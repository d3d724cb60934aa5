// Package layout works out what a position would lack if some of its nodes failed. The operator's
// tools ask that of an edition, and status asks it of the nodes that are up.
//
// It counts nodes and zones. It cannot know whether the machines that are left are fast enough.
package layout

import (
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A Node is one that serves, and where it runs.
type Node struct {
	ID      netconf.ID
	Machine string
	Zone    string // empty if it is in a zone of its own
}

// Machine names the machine of a node, by the host in its address. A trial on loopback addresses
// stands for a network of many machines, so each of its nodes counts as one.
func Machine(id netconf.ID, address string) string {
	host, _, _ := net.SplitHostPort(strings.ToLower(address))
	if host == "localhost" || net.ParseIP(host).IsLoopback() {
		return fmt.Sprint(id.Role, id.Index)
	}
	return host
}

// A Layout is the nodes of one position that have not failed.
type Layout struct {
	Nodes []Node

	position       int
	majority       int
	workers        int // before any failed
	gatewaysNeeded int
	hasTable       bool
}

// Of returns the layout of a position in which nothing has failed.
func Of(position int, p netconf.Position) Layout {
	l := Layout{position: position, majority: netconf.Majority(len(p.Replicas)), gatewaysNeeded: p.GatewaysNeeded()}
	add := func(role netconf.Role, nodes []netconf.Node) {
		for i, node := range nodes {
			if id := (netconf.ID{Position: position, Role: role, Index: i}); node.Serves() {
				l.Nodes = append(l.Nodes, Node{id, Machine(id, node.Address), node.Zone})
			}
		}
	}
	add(netconf.Replica, p.Replicas)
	add(netconf.Worker, p.Workers)
	add(netconf.Gateway, p.Gateways)
	add(netconf.Table, p.Tables)
	l.workers = l.Count(netconf.Worker)
	l.hasTable = l.Count(netconf.Table) > 0
	return l
}

// Without returns what is left after some nodes have failed.
func (l Layout) Without(failed func(Node) bool) Layout {
	l.Nodes = slices.DeleteFunc(slices.Clone(l.Nodes), failed)
	return l
}

// WithoutZone returns what is left after a named zone has failed.
func (l Layout) WithoutZone(zone string) Layout {
	return l.Without(func(n Node) bool { return n.Zone == zone })
}

// Zones lists the named zones in order.
func (l Layout) Zones() []string { return l.distinct(func(n Node) string { return n.Zone }) }

// Machines lists the machines in order.
func (l Layout) Machines() []string { return l.distinct(func(n Node) string { return n.Machine }) }

func (l Layout) distinct(name func(Node) string) (names []string) {
	for _, n := range l.Nodes {
		if name(n) != "" {
			names = append(names, name(n))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Count is the number of nodes of one role.
func (l Layout) Count(role netconf.Role) (count int) {
	for _, n := range l.Nodes {
		if n.ID.Role == role {
			count++
		}
	}
	return count
}

// WorkersAfterALoss is the fewest that are left when one zone or one machine has failed.
func (l Layout) WorkersAfterALoss() int {
	fewest := l.Count(netconf.Worker)
	for _, zone := range l.Zones() {
		fewest = min(fewest, l.WithoutZone(zone).Count(netconf.Worker))
	}
	for _, machine := range l.Machines() {
		left := l.Without(func(n Node) bool { return n.Machine == machine })
		fewest = min(fewest, left.Count(netconf.Worker))
	}
	return fewest
}

// A Lack is something that a position needs and does not have. Its text says what is left.
type Lack string

// What a position can lack.
const (
	NoMajority   Lack = "no majority of the replicas"
	NoLink       Lack = "no replica that reaches the other positions"
	NoWorker     Lack = "no worker"
	FewWorkers   Lack = "fewer than a third of the workers" // a worker takes only a few times its share
	NoSecondZone Lack = "workers in fewer than two zones"   // of position 1, which stores everything twice
	NoGateway    Lack = "no gateway"
	NoCapacity   Lack = "gateways whose quotas add up to less than the capacity"
	NoTable      Lack = "no table server" // rounds go on, but no waiting answer can be read
)

// StopsRounds reports whether no round at all can run.
func (l Lack) StopsRounds() bool {
	return l == NoMajority || l == NoLink || l == NoWorker || l == NoSecondZone || l == NoGateway
}

// Lacks returns nothing if the nodes can run rounds at the full capacity, and serve any table.
func (l Layout) Lacks() (lacks []Lack) {
	if l.Count(netconf.Replica) < l.majority {
		lacks = append(lacks, NoMajority)
	}
	if workers := l.Count(netconf.Worker); workers == 0 {
		lacks = append(lacks, NoWorker)
	} else if 3*workers < l.workers {
		lacks = append(lacks, FewWorkers)
	}
	if l.hasTable && l.Count(netconf.Table) == 0 {
		lacks = append(lacks, NoTable)
	}
	if l.position > 1 {
		return lacks
	}

	if !l.WorkersSpanZones() {
		lacks = append(lacks, NoSecondZone)
	}
	if gateways := l.Count(netconf.Gateway); gateways == 0 {
		lacks = append(lacks, NoGateway)
	} else if gateways < l.gatewaysNeeded {
		lacks = append(lacks, NoCapacity)
	}
	return lacks
}

// WorkersSpanZones reports whether the workers are in more than one zone.
func (l Layout) WorkersSpanZones() bool {
	var first *Node
	for i, n := range l.Nodes {
		switch {
		case n.ID.Role != netconf.Worker:
		case first == nil:
			first = &l.Nodes[i]
		case n.Zone == "" || n.Zone != first.Zone:
			return true
		}
	}
	return false
}
