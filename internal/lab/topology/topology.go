// Package topology says which machines a test network has, which zone each is in, and which machine
// runs each node. Nodes on one machine fail together, and so do machines in one zone.
package topology

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// MinMachines is the smallest position that can lose a machine and still keep
// two copies of everything.
const MinMachines = 3

// A Topology holds the workload's keys of the same names.
type Topology struct {
	Machines int   // in each position, unless it has more workers
	Workers  []int // by position; one on each machine if empty
	Zones    []int // by machine, and repeated as needed; if empty, each machine is its own zone
}

// Validate must succeed before any other method is used.
func (t Topology) Validate() error {
	outOfRange := func(n int) bool { return n < MinMachines || n > onion.MaxShards }
	switch {
	case outOfRange(t.Machines):
		return fmt.Errorf("machines must be between %d and %d", MinMachines, onion.MaxShards)
	case (len(t.Workers) != 0 && len(t.Workers) != onion.Positions) || slices.ContainsFunc(t.Workers, outOfRange):
		return fmt.Errorf("workers must be one number for each position, between %d and %d, as in [3, 3, 60]", MinMachines, onion.MaxShards)
	case slices.ContainsFunc(t.Zones, func(zone int) bool { return zone < 0 }):
		return fmt.Errorf("zones count from 0, so %v is not valid", t.Zones)
	}

	if most := slices.Max(append([]int{t.Machines}, t.Workers...)); len(t.Zones) > most {
		return fmt.Errorf("zones lists %d machines, and no position has more than %d", len(t.Zones), most)
	}
	return nil
}

// WorkersIn returns a position's number of workers.
func (t Topology) WorkersIn(position int) int {
	if len(t.Workers) == 0 {
		return t.Machines
	}
	return t.Workers[position-1]
}

// MachinesIn returns a position's number of machines.
func (t Topology) MachinesIn(position int) int { return max(t.Machines, t.WorkersIn(position)) }

// Zone returns a machine's zone, which is the same in every position.
func (t Topology) Zone(machine int) int {
	if len(t.Zones) == 0 {
		return machine
	}
	return t.Zones[machine%len(t.Zones)]
}

// HasZone reports whether any machine of a position is in a zone.
func (t Topology) HasZone(position, zone int) bool {
	return slices.ContainsFunc(t.inTurns(position), func(machine int) bool { return t.Zone(machine) == zone })
}

// Machine returns the machine of one of a position's count nodes of the same role. Every machine
// gets as many as any other, in order, and the nodes that remain are spread over the zones.
func (t Topology) Machine(position, index, count int) int {
	n := t.MachinesIn(position)
	if index/n < count/n {
		return index % n
	}
	return t.inTurns(position)[index%n]
}

// MostInAZone returns how many of a position's count nodes of one role can fail together.
func (t Topology) MostInAZone(position, count int) (most int) {
	nodes := map[int]int{}
	for index := range count {
		zone := t.Zone(t.Machine(position, index, count))
		nodes[zone]++
		most = max(most, nodes[zone])
	}
	return most
}

// inTurns lists a position's machines: the first of each zone, then the second of each, and so on.
func (t Topology) inTurns(position int) []int {
	var machines, turn []int
	earlier := map[int]int{}
	for machine := range t.MachinesIn(position) {
		machines = append(machines, machine)
		turn = append(turn, earlier[t.Zone(machine)])
		earlier[t.Zone(machine)]++
	}

	slices.SortStableFunc(machines, func(a, b int) int { return cmp.Compare(turn[a], turn[b]) })
	return machines
}
