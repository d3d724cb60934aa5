package sim

import (
	"testing"
	"time"
)

// multiply charges the work of a worker's probe, which is about half of peeling.
func (p *process) multiply(points int) {
	if p.w.metered() {
		p.w.meet(p.ctx, nil, p.computing(peelCost.Seconds()/2*float64(points)))
	}
}

// Under a full load, a machine of position 2 has half of its link, and one of position 3 a quarter of its cores. Each
// position has a spare. Only the round that was planned before that is slow.
func TestSlowMachinesGiveWayToSpares(t *testing.T) {
	skipLargeCrowd(t)
	c := newCrowd(4, 600, fullMachine*3/4)
	c.shards = [3]int{3, 3, 3}
	c.rounds = firstShort + 1
	c.faults = []fault{
		{what: "narrow", who: c.machine(2, 0), factor: 2, at: shortageFrom, until: forever},
		{what: "throttle", who: c.machine(3, 1), factor: 4, at: shortageFrom, until: forever},
	}
	rounds := c.run(t)

	limit := rounds[firstCharged].commit*115/100 + 500*time.Millisecond
	if first := rounds[firstShort]; !first.committed || first.commit <= limit {
		t.Errorf("%v; want a commit, but after more than %v", first, limit)
	}
	if second := rounds[firstShort+1]; !second.committed || second.commit > limit || second.in != second.due {
		t.Errorf("%v; want everybody in, and a commit within %v", second, limit)
	}
}
