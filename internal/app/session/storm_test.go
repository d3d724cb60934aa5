package session

import (
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/app/session/gatewaytest"
)

func TestAConnectionMadeInAStormIsKeptUntilItIsOver(t *testing.T) {
	r, start := retry{period: gw.Period}, time.Now()
	r.timedOut(start)
	leaves := func(after time.Duration) (ever bool) {
		for range 100 {
			ever = ever || r.failBack(r.home+1, start.Add(after))
		}
		return ever
	}
	if during, after := leaves(avoidedFor*gw.Period), leaves((avoidedFor+1)*gw.Period); during || !after {
		t.Errorf("goes home during the storm: %v; after it: %v", during, after)
	}
}

func TestPatienceGrowsFromTheFirstAttempt(t *testing.T) {
	r := retry{period: gw.Period, gateways: gw.Describe(8, time.Time{}).Positions[0].Gateways}
	for _, want := range []time.Duration{3, 6, 12, 24, 48, 60} {
		if got := r.dialTimeout(); got != want*time.Second {
			t.Fatalf("waits %v, want %d s", got, want)
		}
		r.timedOut(time.Now())
		r.pause()
	}
}
