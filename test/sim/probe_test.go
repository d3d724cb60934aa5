package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/record"
)

// multiply charges the work of a worker's probe, which is about half of peeling.
func (p *process) multiply(points int) {
	if p.w.metered() {
		p.w.meet(p.ctx, nil, p.computing(peelCost.Seconds()/2*float64(points)))
	}
}

// received gives the counts of a machine's interface.
func (p *process) received() (bytes, packets uint64) {
	p.w.do(func() {
		if p.machine == nil {
			return
		}
		in := &p.machine.in
		for _, r := range []*resource{in.bytes, in.packets} {
			if r != nil {
				r.change(func() {})
			}
		}
		bytes = uint64(in.carried.bytes)
		packets = uint64(in.carried.packets)
	})
	return bytes, packets
}

// Under a full load, a machine of position 2 has half of its link, and one of position 3 a quarter of its cores. Each
// position has a spare. They turn slow 17 s before a deadline, and that round already does without them.
//
// The order of goroutines moves a commit by up to a second, even in a calm round. So times are the medians of three runs.
func TestSlowMachinesGiveWayToSpares(t *testing.T) {
	skipLargeCrowd(t)
	var calm, first, second []time.Duration
	for range 3 {
		rounds := runWithSlowMachines(t)
		if after := rounds[firstShort+1]; !rounds[firstShort].committed || !after.committed || after.in != after.due {
			t.Errorf("%v, and then %v; want two commits, and everybody in the second", rounds[firstShort], after)
		}
		calm = append(calm, rounds[firstCharged].commit)
		first = append(first, rounds[firstShort].commit)
		second = append(second, rounds[firstShort+1].commit)
	}

	median := func(times []time.Duration) time.Duration { return slices.Sorted(slices.Values(times))[1] }
	limit := median(calm)*115/100 + 500*time.Millisecond
	if median(first) > limit+time.Second {
		t.Errorf("the first slow round committed after %v; want a median of at most a second over %v", first, limit)
	}
	if median(second) > limit || slices.Max(second) > limit+time.Second {
		t.Errorf("the second committed after %v; want a median of at most %v, and none a second over that", second, limit)
	}
}

// runWithSlowMachines also checks that the slow machines are on no roster of those two rounds.
func runWithSlowMachines(t *testing.T) []figures {
	c := newCrowd(4, 600, fullMachine*3/4)
	c.shards = [3]int{3, 3, 3}
	c.rounds = firstShort + 1
	c.faults = []fault{
		{what: "narrow", who: c.machine(2, 0), factor: 2, at: shortageFrom, until: forever},
		{what: "throttle", who: c.machine(3, 1), factor: 4, at: shortageFrom, until: forever},
	}
	c.during = func(w *world) {
		w.sleepUntil((firstShort + 1) * period)
		w.do(func() {
			for position, slow := range map[int]int{2: 0, 3: 1} {
				for _, round := range []uint64{firstShort, firstShort + 1} {
					roster, err := record.Roster.Decode(w.value(position, round, string(record.Roster)))
					if err != nil || slices.Contains(roster, slow) {
						t.Errorf("round %d: position %d has the roster %v, %v; want one without worker %d", round, position, roster, err, slow)
					}
				}
			}
		})
	}
	return c.run(t)
}
