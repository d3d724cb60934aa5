package core_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// afterACollapse has overloaded gateways, whose E and W are the longest, and clients that send no hedged claims.
func afterACollapse(clients int) *crowd {
	w := newCrowd(network(period, 9, 3))
	w.congested = true
	w.expected = period / 2
	w.add(clients, core.Config{Gateway: -1}, true, 0)
	return w
}

// With 1% loss, one client in ten million loses its outcome and three claims.
func TestAReplyComesWithinTwoPeriodsAlthoughThreeClaimsAreLost(t *testing.T) {
	const round = 2
	w := afterACollapse(400)
	w.latency = func(uint64) time.Duration {
		w.at(w.net.Deadline(round).Add(period/5), func() { w.round(round).committed = true }) // and no outcome comes unasked
		return 0
	}
	claims := map[*member]int{}
	w.script = func(r *request) bool {
		if r.Message == core.Claim {
			claims[r.member]++
		}
		return r.Message == core.Claim && claims[r.member] <= 3
	}
	w.play(round, round)
	w.runUntil(w.net.Deadline(round + 2).Add(4 * w.delay))

	if r := w.round(round); len(r.included) != len(w.members) || len(r.replies) != len(w.members) {
		t.Errorf("of %d clients, %d were accepted, and %d have their replies", len(w.members), len(r.included), len(r.replies))
	}
}

// The gateways go on accepting onions, and no outcome ever comes. Two claims are for the latest round, and two for all the others.
func TestLastingLatenessGetsFourClaimsAPeriod(t *testing.T) {
	w := afterACollapse(200)
	w.latency = func(uint64) time.Duration { return forever }
	w.play(2, 12)

	if claims := w.each(5, 12, claimsOf); claims > 4 || claims < 2 {
		t.Errorf("a client sent %.2f claims a period", claims)
	}
}

// The clients hedge for gateway 0, and then move on. Under overload they send no hedged claim from their new gateways.
func TestTheFirstClaimOfAClientThatHasMovedLeavesItsZone(t *testing.T) {
	const round = 4
	w := newCrowd(network(period, 9, 3))
	w.add(200, core.Config{Gateway: 0}, true, 0)
	w.at(w.net.Deadline(round-1).Add(period/4), func() { w.congested = true })
	w.latency = func(number uint64) time.Duration {
		if number == round {
			return forever
		}
		return time.Second
	}

	acceptedBy, claimedAt := map[*member]int{}, map[*member]int{}
	w.script = func(r *request) bool {
		_, claimed := claimedAt[r.member]
		switch {
		case r.Round != round:
		case r.Message == core.Upload && r.Gateway == 0:
			r.answer(wire.Elsewhere)
			return true
		case r.Message == core.Upload:
			acceptedBy[r.member] = r.Gateway
		case r.Message == core.Claim && !claimed:
			claimedAt[r.member] = r.Gateway
		}
		return false
	}
	w.play(2, round)

	inZone := 0
	for m, gateway := range claimedAt {
		if gateway%3 == acceptedBy[m]%3 {
			inZone++
		}
	}
	if len(claimedAt) != len(w.members) || len(acceptedBy) != len(w.members) || inZone > 0 {
		t.Errorf("%d clients moved and %d claimed, %d of them in the zone that had their onion", len(acceptedBy), len(claimedAt), inZone)
	}
}

// The client is in a quick network, and everything that it sends in the first half of the period is lost.
func TestAClientThatHasLostHalfAPeriodsClaimsSoonClaimsAgain(t *testing.T) {
	const round = 2
	for _, expected := range []time.Duration{0, period / 20} {
		w := newCrowd(network(period, 3, 3))
		w.expected = expected
		w.add(200, core.Config{Gateway: -1}, true, 0)
		deadline := w.net.Deadline(round)
		w.latency = func(uint64) time.Duration {
			w.at(deadline.Add(time.Second), func() { w.round(round).committed = true }) // and no outcome comes unasked
			return 0
		}
		w.script = func(r *request) bool { return r.Message == core.Claim && w.now.Before(deadline.Add(period/2)) }
		w.play(round, round)

		if r := w.round(round); len(r.included) != len(w.members) || r.percentile(1000) > period*3/4+time.Second {
			t.Errorf("with E at %v, %d clients were accepted, and the last had its reply after %v", expected, len(r.included), r.percentile(1000))
		}
	}
}
