package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
)

// An observer sees when a client claims. If that followed from its 64-bit serial, a search could find the serial, and link its addresses.
func TestTheTimeOfAClaimDependsOnNoSerial(t *testing.T) {
	claimsUnder := func(serial int) (times []time.Duration) {
		w := ofFullGateways()
		w.latency = func(uint64) time.Duration { return period * 2 / 3 }
		m := w.add(1, core.Config{Gateway: 0}, false, 0)[0]
		m.index = serial // its Welcome gives it that
		w.play(2, 2)
		for _, claim := range m.did(core.Send, core.Claim) {
			times = append(times, claim.at.Sub(w.net.Genesis))
		}
		return times
	}

	if a, b := claimsUnder(1), claimsUnder(2); len(a) < 2 || !slices.Equal(a, b) {
		t.Errorf("one onion is claimed after %v under one serial, and after %v under another", a, b)
	}
}
