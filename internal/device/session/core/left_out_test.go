package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A surge leaves every other client without any response, so those do not even know of the overload.
// With 1% loss, one such client in a hundred thousand then loses three claims.
func TestAClientThatHearsNothingInASurgeHasItsOutcomeWithinFourPeriods(t *testing.T) {
	const round, clients = 3, 400
	w := newCrowd(network(period, 3, 3))
	w.add(clients, core.Config{Gateway: -1}, true, period/2)
	deadline := w.net.Deadline(round)

	early, late := map[*member]int{}, map[*member]int{}
	w.script = func(r *request) bool {
		silenced := r.index%2 == 0 && w.now.After(deadline.Add(-period))
		if r.Message != core.Claim || r.Kind != core.Send || r.Round != round {
			return silenced
		}
		if !r.Hedged && wire.Yields(r.bytes) != silenced {
			t.Errorf("whether the claim of client %d yields is wrong", r.index)
		}

		if w.now.Before(deadline.Add(2 * period)) {
			early[r.member]++
			return silenced
		}
		late[r.member]++
		return late[r.member] <= 3
	}
	w.play(2, round)
	w.runUntil(deadline.Add(4*period + time.Second))

	r := w.round(round)
	if len(r.replies) != clients/2 || len(r.denied) != clients/2 || slices.Max(r.denied) > 4*period {
		t.Errorf("%d clients have replies, and %d denials", len(r.replies), len(r.denied))
	}
	for _, claims := range early {
		if claims > 2 {
			t.Fatalf("a client sent %d claims into the surge's first two periods", claims)
		}
	}
}

// The share is too small to give most clients a turn, so they hear of its end only by asking.
func TestALostRequestDelaysAClientsReturnByOneRound(t *testing.T) {
	const clients, ends = 1000, 12
	lastBack := func(losses int) (round uint64) {
		w := newCrowd(network(period, 3, 3))
		w.add(clients, core.Config{Gateway: -1}, true, 0)
		w.at(w.net.Deadline(2), func() { w.share = wire.Everybody / 64 })
		w.at(w.net.Deadline(ends), func() { w.share = wire.Everybody })
		asked := map[*member]int{}
		w.script = func(r *request) bool {
			if r.Message != core.Keys || w.open() <= ends {
				return false
			}
			asked[r.member]++
			return asked[r.member] <= losses
		}
		w.play(2, ends+16)

		for round = ends + 16; len(w.round(round).included) == clients; round-- {
		}
		return round + 1
	}

	if calm, lossy := lastBack(0), lastBack(1); lossy > calm+1 {
		t.Errorf("all were back in round %d, and in round %d without the loss", lossy, calm)
	}
}
