package workload

import (
	"math"
	"testing"
)

func TestVisitorsFillThePlacesThatConnectedAsksFor(t *testing.T) {
	w, err := Parse([]byte(`
clients = 20000
rounds = 12
connected = 0.2
visits.rounds = 4.0
phase = [{first = 3, last = 5, connected = 1.0}, {first = 6, last = 12, connected = 0.5}]`))
	if err != nil || w.Validate() != nil {
		t.Fatal(err, w.Validate())
	}

	population := NewPopulation(w.Seed, w.Clients)
	taken := make([]bool, w.Clients)
	for c, part := range population.Next(w.At(0)) {
		taken[c] = !part.Away
		if w.TurnoverIn(0).Of(c).Happens() {
			t.Fatalf("place %d turns before the first round", c)
		}
	}

	turned := make([]bool, w.Clients) // in the round before
	for round := 1; round <= w.Rounds+1; round++ {
		var arrivals, early, stayers, replaced, again float64
		for c, part := range population.Next(w.At(min(round, w.Rounds))) {
			turn := w.TurnoverIn(round).Of(c)
			stays := taken[c] && !turn.Leaves
			if (turn.Leaves && !taken[c]) || (turn.Arrives && stays) || part.Away == (stays || turn.Arrives) {
				t.Fatalf("round %d, place %d: %+v, taken %v, away %v", round, c, turn, taken[c], part.Away)
			}
			stayers += one(taken[c] && !part.Away)
			replaced += one(turn.Leaves && turn.Arrives)
			again += one(turn.Leaves && turn.Arrives && turned[c])
			arrivals += one(turn.Arrives)
			early += one(turn.Arrives && turn.At >= -1 && turn.At < -0.5)
			taken[c] = !part.Away
			turned[c] = turn.Leaves
		}

		if math.Abs(replaced/stayers-0.25) > 0.03 || math.Abs(early/arrivals-0.5) > 0.05 {
			t.Errorf("round %d: %v of %v were replaced, and %v of %v arrived in the first half", round, replaced, stayers, early, arrivals)
		}
		if round > 6 && math.Abs(again/replaced-0.25) > 0.03 {
			t.Errorf("round %d: %v of %v leavers had only just arrived, so the lengths are not geometric", round, again, replaced)
		}
	}
}

func one(counts bool) float64 {
	if counts {
		return 1
	}
	return 0
}

func TestBadVisitsAndCapacitiesAreRefused(t *testing.T) {
	for _, file := range []string{"visits.rounds = 1.0", "visits.rounds = -2.0", "visits.rounds = nan", "capacity = -1"} {
		if w, err := Parse([]byte(file)); err != nil || w.Validate() == nil {
			t.Errorf("%q was taken, or not parsed: %v", file, err)
		}
	}
}
