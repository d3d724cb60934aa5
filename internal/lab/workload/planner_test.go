package workload

import (
	"math"
	"slices"
	"testing"
)

func largeWorkload() Workload {
	w := Default()
	w.Clients = 123_457
	w.Talk.Quote = 0.5
	w.Knock.Share = 0.00002 // less than one client of a district
	w.Hostile.SpecialMailboxes = 0.0011
	w.Hostile.Crowds = 0.01
	w.Bad = Bad{CopiesOfOne: 0.001, CopiesOld: 0.001, CopiesBefore: 0.001}
	return w
}

func TestAGeneratorPlansLittleMoreThanItsOwnClients(t *testing.T) {
	const from, to = 55_000, 72_000
	w := largeWorkload()
	all, some := NewPlanner(w, 0, w.Clients), NewPlanner(w, from, to)
	for round := range 3 {
		whole, part := all.Next(w.Traffic), some.Next(w.Traffic)
		if len(part.parts) > to-from+2*districtSize {
			t.Fatalf("%d clients were planned", len(part.parts))
		}
		if !slices.Equal(whole.Range(from, to), part.Range(from, to)) {
			t.Fatalf("round %d depends on how the load is divided", round)
		}
		for _, p := range part.Range(from, to) {
			if p.Act >= Near && part.Of(int(p.Victim)) != whole.parts[p.Victim] {
				t.Fatalf("generators disagree about what victim %d sends", p.Victim)
			}
		}
	}
}

func TestDistrictsAddUpToTheWorkload(t *testing.T) {
	w := largeWorkload()
	type place struct {
		act    Act
		number uint64
	}
	places, acts, victims := map[place]int{}, map[Act]int{}, map[uint32]bool{}
	knocks := 0
	plan := NewPlanner(w, 0, w.Clients).Next(w.Traffic)
	for _, p := range plan.parts {
		places[place{p.Act, p.Number}]++
		acts[p.Act]++
		if p.Act == CopyOne {
			victims[p.Victim] = true
		}
		if p.Knock {
			knocks++
		}
	}

	for at, clients := range places {
		most, limited := map[Act]int{Call: 1, Answer: 1, Special: 1, SmallCrowd: 100}[at.act]
		if limited && clients > most {
			t.Fatalf("%d clients have act %d with number %d", clients, at.act, at.number)
		}
		if at.act == Special && int(at.number) >= acts[Special] {
			t.Fatalf("the special mailboxes are not consecutive")
		}
	}
	for victim := range victims {
		if p := plan.parts[victim]; len(victims) > 1 || !p.Copied || p.Quote {
			t.Errorf("one of %d common victims has the part %+v", len(victims), p)
		}
	}
	talking := float64(acts[Call]+acts[Answer]) / float64(w.Clients)
	if knocks != 2 || acts[CopyOne] != 123 || math.Abs(talking-w.Talk.Share*(1-w.Talk.NoShow)) > 0.005 {
		t.Errorf("%d knocks, %d copies of one onion, and %.3f of the clients talking", knocks, acts[CopyOne], talking)
	}
}
