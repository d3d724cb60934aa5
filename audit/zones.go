package main

import "fmt"

// In plan zones, each position has three zones of two neighbouring machines. Two zones then have
// two replicas each, and in position 1 two gateways.
const zones, zoneMachines = 3, 2

func (p *Plan) hasZones() bool { return p.Name == "zones" }

// zoneOf returns the name of a machine's zone, if the plan names any.
func (p *Plan) zoneOf(machine int) string {
	if !p.hasZones() {
		return ""
	}
	return fmt.Sprint("zone", machine/zoneMachines)
}

// zone picks one zone of each position, and not the same one.
func (d *drawing) zone(z int) []string {
	return d.pick(func(n Node) bool { return n.Machine/zoneMachines == (z+n.Position)%zones })
}

// lostZones takes a zone of each position at a time. None of that may cost a round. Every zone loses its
// disks in turn, so the early replies that are claimed at the end exist only if they were copied again.
func (d *drawing) lostZones() {
	d.fault(Fault{Name: "a zone is cut off"}, d.zone(d.rng.IntN(zones)), 2, "cut", "heal")
	for _, z := range d.rng.Perm(zones) {
		d.fault(Fault{Name: "a zone loses power and its disks"}, d.zone(z), 2, "power", "wipe", "start")
		d.clock++
		d.step(d.clock-0.5, "ready", d.zone(z))
	}
	d.fault(Fault{Name: "a zone is paused"}, d.zone(d.rng.IntN(zones)), 2, "pause", "resume")
	d.fault(Fault{Name: "a zone is killed"}, d.zone(d.rng.IntN(zones)), 2, "kill", "start")
}
