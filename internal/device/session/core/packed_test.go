package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
)

// These tests are the model behind journal/slow-hosts.md.

// onPackedLinks has clients of both transports.
func onPackedLinks(latency time.Duration) *crowd {
	w := ofFullGateways()
	w.latency = func(uint64) time.Duration { return latency }
	w.add(500, core.Config{Gateway: -1}, true, 0)
	w.add(125, core.Config{Gateway: -1, TLSOnly: true}, true, 0)
	return w
}

// claimTimes returns when each claim of a round was sent, from its deadline.
func (w *crowd) claimTimes(round uint64) (times []time.Duration) {
	for _, m := range w.members {
		for _, a := range slices.Concat(m.did(core.Send, core.Claim), m.did(core.Write, core.Claim)) {
			if a.Round == round {
				times = append(times, a.at.Sub(w.net.Deadline(round)))
			}
		}
	}
	return times
}

func TestARoundThatIsALittleLateMeetsNoClaimOnAPackedLink(t *testing.T) {
	w := onPackedLinks(period/4 + time.Second)
	w.play(2, 3)

	if included, _ := w.worst(2, 3); included < 1 || slices.Max(w.claimTimes(3)) > 0 {
		t.Errorf("a claim was sent %v after the deadline: %s", slices.Max(w.claimTimes(3)), w.report(3, 3))
	}
}

func TestHedgedClaimsAreSpreadEvenlyOnAPackedLink(t *testing.T) {
	w := onPackedLinks(4 * time.Second)
	w.play(2, 3)

	const step = period / 15
	claims := map[time.Duration]int{}
	for _, at := range w.claimTimes(3) {
		claims[at/step]++
	}
	for k, n := range claims {
		if n > 500/5 {
			t.Errorf("%d of 500 claims were sent in the %v before %v", n, step, k*step)
		}
	}
	if len(w.claimTimes(3)) != 500 {
		t.Errorf("%d claims were sent, want one from each datagram client", len(w.claimTimes(3)))
	}
}

func TestARoundThatTakesHalfAPeriodCostsAPackedLinkOneClaimEach(t *testing.T) {
	w := onPackedLinks(period / 2)
	w.play(2, 3)

	late := slices.DeleteFunc(w.claimTimes(3), func(at time.Duration) bool { return at <= 0 })
	if included, _ := w.worst(2, 3); included < 1 || len(late) > len(w.members) || w.each(2, 3, dialsOf) > 0 {
		t.Errorf("%d claims followed the deadline: %s", len(late), w.report(3, 3))
	}
}

// This is what it costs that they do not check their links.
func TestTLSClientsLeaveASilentPackedGatewayWithinTwoSpreads(t *testing.T) {
	w := onPackedLinks(4 * time.Second)
	w.fail(w.net.Deadline(2), silent, inFirstZone)
	w.play(2, 2)

	if included, latency := w.worst(2, 2); included < 1 || latency > w.expected+2*w.spread+time.Second/2 {
		t.Error(w.report(2, 2))
	}
}
