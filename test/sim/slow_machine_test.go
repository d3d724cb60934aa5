package sim

import (
	"testing"
	"time"
)

// The machines have half as many clients, of which a fifth use TLS, and 1% of their packets are lost.
// A zone of position 1 stops just after a deadline. Every round must commit with 99% of the clients, and 99.9% of the replies must come within 14 s.
//
// One round of this crowd would allow a single late reply, and chance alone gives two in about one round of thirty.
// So each round is counted together with the same round of other runs, as if it had more clients. About 0.02% of the replies are late.
func TestALostZoneDelaysNoClientOnALossyLink(t *testing.T) {
	skipLargeCrowd(t)
	c := newCrowd(6, 1980, fullMachine/2)
	c.zones = "abc"
	c.tlsOneIn = 5
	c.rounds = firstCharged + 3
	c.budget.loss = 0.01
	c.budget.paceDatagrams = 84_000
	c.budget.paceWrites = 18_000
	c.faults = []fault{{what: "pause", who: c.zone(1, "b"), at: firstCharged*period + 200*time.Millisecond, until: forever}}

	late, in := map[int]int{}, map[int]int{}
	for range 8 {
		for _, f := range c.run(t)[firstCharged:] {
			if !f.committed || f.share() < 0.99 {
				t.Errorf("%v; want a commit with 99%% of the clients", f)
			}
			late[f.round] += f.laterThan(14 * time.Second)
			in[f.round] += f.in
		}
	}

	t.Logf("by round, %v of %v replies took over 14 s", late, in)
	for round := range in {
		if late[round] > in[round]/1000 {
			t.Errorf("round %d had too many of those", round)
		}
	}
}
