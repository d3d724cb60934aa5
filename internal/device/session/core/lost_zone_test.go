package core_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// ofFullGateways has the longest window for claims. Its S and E are exact in an Answer.
func ofFullGateways() *crowd {
	w := newCrowd(network(period, 9, 3))
	w.spread = period / 8
	w.expected = period / 4
	return w
}

// A zone fails with one of the clients' two gateways. They miss the other's copy, since they change their addresses.
func TestOneClaimMakesUpForALostZoneAndALostCopy(t *testing.T) {
	for _, lost := range []string{"home", "backup"} {
		w := ofFullGateways()
		failed := 0
		if lost == "backup" {
			failed = w.net.BackupGateway(w.net.Newest(), 0, 0)
		}
		for _, m := range w.add(200, core.Config{Gateway: 0}, true, 0) {
			w.at(w.net.Deadline(2).Add(time.Second), func() { m.address++ })
		}
		w.fail(w.net.Deadline(2), silent, func(gateway int) bool { return gateway%3 == failed%3 })
		w.play(2, 2)

		included, latency := w.worst(2, 2)
		if limit := w.expected + 2*w.spread + 4*w.delay; included < 1 || latency > limit {
			t.Errorf("without the %s's zone: %s; want all replies within %v", lost, w.report(2, 2), limit)
		}
	}
}

// The gateways send their outcomes in the order of the clients' places, during the S/2 before E.
func TestNoClientClaimsBeforeItsOutcomeIsDue(t *testing.T) {
	w := ofFullGateways()
	w.latency = func(uint64) time.Duration { return period * 2 / 3 }
	w.add(500, core.Config{Gateway: -1}, true, 0)
	w.play(2, 2)

	for _, m := range w.members {
		due := w.expected - w.spread/2 + w.spread/2*time.Duration(wire.Place(m.onion.ID(0)))/wire.Places
		claims := m.did(core.Send, core.Claim)
		if len(claims) < 2 || !claims[0].Hedged || claims[1].at.Before(w.net.Deadline(2).Add(due)) {
			t.Fatalf("its outcome was due after %v, and it claimed %+v", due, claims)
		}
	}
}
