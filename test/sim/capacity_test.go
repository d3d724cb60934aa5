package sim

import (
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Promise: no round exceeds the capacity, and a flood does not displace a client that holds
// a place. These are the ordinary schedules, with twice as many newcomers as there are places.
func TestFloodSchedules(t *testing.T) {
	testSchedules(t, *schedules/3, func(seed uint64) schedule {
		s := newSchedule(seed)
		s.capacity = 48
		s.flood = 2 * s.capacity
		s.gateways.connections = 1000
		return s
	})
}

func (w *world) checkCapacity(round uint64) {
	included := 0
	for at, u := range w.uploads {
		if uint64(at[0]) == round && u.outcome != nil && u.outcome.Status == wire.Replied {
			included++
		}
	}
	if capacity := w.net.At(round).Capacity; included > capacity {
		w.violate("round %d had %d onions, and the capacity is %d", round, included, capacity)
	}
}

// entitled reports whether a client must be admitted in a round. In a flood, that is so
// only if it was accepted in the round before, and was then told that it has a place.
func (w *world) entitled(s schedule, round, client int) bool {
	before := w.uploads[[2]int{round - 1, client}]
	return s.flood == 0 || (before != nil && before.accepted && before.placed)
}
