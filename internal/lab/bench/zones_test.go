//go:build cluster

package bench_test

import "testing"

// Promise: each position may lose a whole zone, and its disks.
func TestZonesFail(t *testing.T) {
	eachTransport(t, func(t *testing.T, over transport) {
		w := loadWorkload(t, "testdata/zones.toml", over)
		r := runFaults(t, w)
		if want := len(w.Schedule()); r.FaultsInjected != want {
			t.Errorf("%d of %d faults were injected", r.FaultsInjected, want)
		}
		wantAllCommitted(t, r)
		if r.LatencyP999 > 15 {
			t.Errorf("99.9%% of a round's replies took %.1f s, want at most 15", r.LatencyP999)
		}
	})
}
