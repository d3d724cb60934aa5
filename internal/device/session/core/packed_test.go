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

// claimTimes returns when each claim of a round was sent by one transport, from its deadline.
func (w *crowd) claimTimes(round uint64, by core.Kind) (times []time.Duration) {
	for _, m := range w.members {
		for _, a := range m.did(by, core.Claim) {
			if a.Round == round {
				times = append(times, a.at.Sub(w.net.Deadline(round)))
			}
		}
	}
	return times
}

// busiest returns the most times that fall into one fifteenth of a period.
func busiest(times []time.Duration) (most int) {
	counts := map[time.Duration]int{}
	for _, at := range times {
		part := (period + at) / (period / 15)
		counts[part]++
		most = max(most, counts[part])
	}
	return most
}

func TestARoundThatIsALittleLateMeetsNoMoreClaimsOnAPackedLink(t *testing.T) {
	w := onPackedLinks(period/4 + time.Second)
	w.play(2, 3)

	hedges, checks := w.claimTimes(3, core.Send), w.claimTimes(3, core.Write)
	if included, _ := w.worst(2, 3); included < 1 || len(hedges) != 500 || slices.Max(hedges) > 0 || len(checks) > 125 {
		t.Errorf("%d claims went by datagram, the last at %v, and %d over TLS: %s", len(hedges), slices.Max(hedges), len(checks), w.report(3, 3))
	}
}

func TestHedgedClaimsAndChecksAreSpreadThinOnAPackedLink(t *testing.T) {
	w := onPackedLinks(period/4 + time.Second)
	w.play(2, 3)

	if hedges, checks := busiest(w.claimTimes(3, core.Send)), busiest(w.claimTimes(3, core.Write)); hedges > 500/5 || checks > 125*2/5 {
		t.Errorf("two seconds had %d of the 500 hedged claims, and %d of the 125 checks", hedges, checks)
	}
}

func TestARoundThatTakesHalfAPeriodCostsAPackedLinkOneMoreClaimEach(t *testing.T) {
	w := onPackedLinks(period / 2)
	w.play(2, 3)

	claims := len(w.claimTimes(3, core.Send)) + len(w.claimTimes(3, core.Write))
	if included, _ := w.worst(2, 3); included < 1 || claims > 2*len(w.members) || w.each(2, 3, dialsOf) > 0 {
		t.Errorf("%d claims were sent: %s", claims, w.report(3, 3))
	}
}

// This is what it costs that their checks are spread.
func TestTLSClientsLeaveASilentPackedGatewayWithinThreeSpreads(t *testing.T) {
	w := onPackedLinks(4 * time.Second)
	w.fail(w.net.Deadline(2), silent, inFirstZone)
	w.play(2, 2)

	if included, latency := w.worst(2, 2); included < 1 || latency > 3*w.spread {
		t.Error(w.report(2, 2))
	}
}
