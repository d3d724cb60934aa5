package sim

import "testing"

// One machine of position 1 has a quarter of its link from just before a round's uploads, and there is a spare. No round
// may abort. From the second on, the machine's gateway has no clients, and then a round may take 1.15 times a calm one.
//
// The order of goroutines moves a round by about a second, so that limit is for the better of two. The
// second round also shares its links with the first one's late outcomes. Without steering it takes twice as long as a calm one.
func TestOneNarrowLinkHardlySlowsARound(t *testing.T) {
	skipLargeCrowd(t)
	const slow = 4
	c := newCrowd(6, 900, fullMachine)
	c.shards = [3]int{5, 5, 5}
	c.zones = "abc"
	c.rounds = firstShort + 3
	c.faults = []fault{{what: "narrow", who: c.machine(1, slow), factor: 4, at: shortageFrom, until: forever}}
	c.during = func(w *world) {
		w.sleepUntil((firstShort + 3) * period)
		w.do(func() {
			for round := firstShort + 1; round <= c.rounds; round++ {
				if kept := len(w.admitted[[2]int{round, slow}]); kept > c.clients/50 {
					t.Errorf("the slow gateway accepted %d uploads in round %d", kept, round)
				}
			}
		})
	}
	rounds := c.run(t)

	calm := rounds[firstCharged]
	if calm.in != calm.due || calm.late(period*6/10) {
		t.Fatalf("a calm round failed: %v", calm)
	}
	if !rounds[firstShort].committed {
		t.Error("the first round aborted")
	}
	if err := checkLatency(rounds[firstShort+1:], calm.latency*8/5); err != nil {
		t.Error(err)
	}
	if best := min(rounds[firstShort+2].latency, rounds[firstShort+3].latency); best > calm.latency*115/100 {
		t.Errorf("the better of the last two rounds took %v, and a calm one %v", best, calm.latency)
	}
}
