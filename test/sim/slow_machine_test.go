package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

// One machine of position 1 has a quarter of its link. No round may abort, and from its
// second round on, a round may take 1.15 times as long as a calm one.
func TestBugOneNarrowLinkHardlySlowsARound(t *testing.T) {
	skipLargeCrowd(t)
	c := newCrowd(6, 900, fullMachine)
	c.zones = "abc"
	c.rounds = firstShort + 2
	c.faults = []fault{{what: "narrow", who: c.machine(1, 4), factor: 4, at: shortageFrom, until: forever}}
	rounds := c.run(t)

	calm := rounds[firstCharged]
	if calm.in != calm.due || calm.late(period/2) {
		t.Fatalf("a calm round failed: %v", calm)
	}
	missed := checkLatency(rounds[firstShort+1:], calm.latency*115/100)
	if !rounds[firstShort].committed {
		missed = errors.Join(missed, errors.New("the first round aborted"))
	}
	knownbug.FailsWith(t, missed)
}

// The machines have half as many clients, of which a fifth use TLS, and 1% of their packets are lost.
// A zone of position 1 stops just after a deadline. Every round must commit with 99% of the clients, and take at most 14 s.
func TestBugALostZoneDelaysNoClientOnALossyLink(t *testing.T) {
	skipLargeCrowd(t)
	c := newCrowd(6, 1980, fullMachine/2)
	c.zones = "abc"
	c.tlsOneIn = 5
	c.rounds = firstCharged + 3
	c.budget.loss = 0.01
	c.budget.paceDatagrams = 84_000
	c.budget.paceWrites = 18_000
	c.faults = []fault{{what: "pause", who: c.zone(1, "b"), at: firstCharged*period + 200*time.Millisecond, until: forever}}
	rounds := c.run(t)[firstCharged:]

	for _, f := range rounds {
		if !f.committed || f.accepted < f.due*99/100 {
			t.Errorf("%v; want a commit with 99%% of the clients", f)
		}
	}
	knownbug.FailsWith(t, checkLatency(rounds, 14*time.Second))
}

// checkLatency wants 99% of the clients in each round, and 99.9% of those answered within a limit.
func checkLatency(rounds []figures, limit time.Duration) error {
	var missed []error
	for _, f := range rounds {
		if f.late(limit) || f.share() < 0.99 {
			missed = append(missed, fmt.Errorf("%v; want 99%% in within %.1f s, which %d missed", f, limit.Seconds(), f.laterThan(limit)))
		}
	}
	return errors.Join(missed...)
}
