package workload

import (
	"fmt"
	"math/rand/v2"
)

// Visits makes the clients an audience of short visits. Each of the workload's clients is then a place, which
// one visitor after another takes. A place sends at most one onion in a round, as a client does.
type Visits struct {
	Rounds float64 `toml:"rounds"` // a visit's mean length, which is geometric; 0 is no visits
}

// shortestVisits leaves a third of the audience in each whole round, from whom its figures come.
const shortestVisits = 1.5

func (v Visits) validate() error {
	if v.Rounds != 0 && !(v.Rounds >= shortestVisits) {
		return fmt.Errorf("visits.rounds must be 0, or at least %v", shortestVisits)
	}
	return nil
}

// HasVisits reports whether clients arrive and leave.
func (w Workload) HasVisits() bool { return w.Visits.Rounds > 0 && !w.Direct }

// Starting is how many clients start before the first round.
func (w Workload) Starting() int {
	if !w.HasVisits() {
		return w.Clients
	}
	return shareOf(w.Clients, w.At(1-w.Warmup).Connected)
}

// A Turn is what happens at one place while a round's intake is open.
type Turn struct {
	Leaves, Arrives bool    // if both, the one follows the other at once
	At              float64 // in periods from the deadline
}

// Happens reports whether anyone arrives or leaves.
func (t Turn) Happens() bool { return t.Leaves || t.Arrives }

// A Turnover gives the turns of one round. It depends only on the workload, so the processes that
// play the visitors' rounds and those that play their reads of the table agree on it.
type Turnover struct {
	seed        uint64
	round       int
	before, now float64 // the shares of the places that are taken
	leaving     float64 // the chance that a visit ends
}

// TurnoverIn takes a round that is counted from 1 after the warm-up. The first round's audience is
// there from the start, and that of the last stays as large until the end.
func (w Workload) TurnoverIn(round int) Turnover {
	if !w.HasVisits() || round <= 1-w.Warmup {
		return Turnover{}
	}
	connected := func(round int) float64 { return w.At(min(round, w.Rounds)).Connected }
	return Turnover{seed: w.Seed, round: round, before: connected(round - 1), now: connected(round), leaving: 1 / w.Visits.Rounds}
}

// Arriving is the share of the places at which a visitor is expected to arrive.
func (t Turnover) Arriving() float64 { return max(t.now-t.before, 0) + min(t.now, t.before)*t.leaving }

// Of returns the turn at a client's place.
func (t Turnover) Of(client int) Turn {
	was, is := isConnected(client, t.before), isConnected(client, t.now)
	if !was && !is {
		return Turn{}
	}

	var random rand.PCG
	random.Seed(t.seed, uint64(t.round)<<32|uint64(client))
	draw := func() float64 { return float64(random.Uint64()>>11) / (1 << 53) }
	ends := draw() < t.leaving
	return Turn{Leaves: was && (ends || !is), Arrives: is && (ends || !was), At: draw() - 1}
}

func isConnected(client int, share float64) bool { return spread(client, 2) < share }
