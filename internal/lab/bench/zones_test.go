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
		if r.Committed != w.Rounds || r.LatencyP999 > 15 {
			t.Error("every round must commit, with 99.9% of its replies within 15 s")
		}
	})
}
