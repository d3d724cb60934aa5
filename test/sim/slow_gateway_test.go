package sim

import (
	"slices"
	"testing"
	"time"
)

// One machine of position 1 has a quarter of its link from just before a round's uploads, and there is a spare. From its
// second round on, no round may abort, the machine's gateway keeps only its TLS clients, and a round may take 1.15 times a calm one.
//
// The order of goroutines moves any round by over a second, and now and then one client's reply by five. So the limit is
// for the median of three rounds, and allows for the calm one's luck. A gateway that keeps its clients doubles every round.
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
				connections, datagrams := 0, 0
				for client := range w.admitted[[2]int{round, slow}] {
					if client%c.tlsOneIn == 0 {
						connections++
					} else {
						datagrams++
					}
				}
				if datagrams > c.clients/50 || connections == 0 {
					t.Errorf("in round %d the slow gateway accepted %d uploads by datagram, and %d over TLS", round, datagrams, connections)
				}
			}
		})
	}
	rounds := c.run(t)

	calm := rounds[firstCharged]
	var latencies []time.Duration
	for _, f := range rounds[firstShort+1:] {
		if !f.committed || f.unanswered > 0 || f.share() < 0.99 {
			t.Errorf("%v; want a commit, and a reply for 99%% of the clients", f)
		}
		latencies = append(latencies, f.latency)
	}
	slices.Sort(latencies)
	if !calm.committed || latencies[1] > calm.latency*115/100+1500*time.Millisecond {
		t.Errorf("the rounds after the first took %v, and a calm one %v", latencies, calm.latency)
	}
}
