package main

import (
	"fmt"
	"slices"
	"testing"
)

func TestEachFaultOfPlanZonesTakesOneWholeZoneOfEachPosition(t *testing.T) {
	p := &Plan{Name: "zones", Seed: 1, Replicas: 5, Capacity: 1001}
	p.lay(nil)
	p.drawNamed()
	place := func(n Node) string { return fmt.Sprint(n.Zone, " of position ", n.Position) }

	wiped := map[string]bool{}
	for _, f := range p.Faults {
		victims := p.Steps[f.Start].Nodes
		hit, positions := map[string]bool{}, map[int]bool{}
		for _, n := range p.Nodes {
			if slices.Contains(victims, n.Name) {
				hit[place(n)] = true
				positions[n.Position] = true
			}
			if hit[place(n)] && p.Steps[f.Start+1].Do == "wipe" {
				wiped[place(n)] = true
			}
		}
		whole := p.pick(func(n Node) bool { return hit[place(n)] })
		if f.Severe || len(hit) != 3 || len(positions) != 3 || !slices.Equal(victims, whole) {
			t.Errorf("%s: it takes %v", f.Name, victims)
		}
	}
	if len(wiped) != 3*zones || p.quota() != 501 {
		t.Errorf("%d zones lose their disks, and the quota is %d", len(wiped), p.quota())
	}
}
