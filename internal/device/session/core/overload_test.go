package core_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// The share falls after round 3's Answers have left, so only its Outcomes can tell of that.
func TestACutOfTheShareActsOnTheNextRound(t *testing.T) {
	w := newCrowd(network(period, 6, 3))
	w.addMixed(1000)
	w.at(w.net.Deadline(3), func() { w.share = wire.Everybody / 4 })
	w.play(2, 4)

	if in := len(w.round(4).included); in < 200 || in > 300 {
		t.Errorf("%d of 1,000 clients uploaded", in)
	}
}

// Gateway 0 serves its own clients, and answers other gateways' hedged claims, but always with a share of zero.
func TestAFalseShareInOutcomesCostsFewRounds(t *testing.T) {
	const rounds = 120
	w := newCrowd(network(period, 3, 3))
	own := w.add(20, core.Config{Gateway: 0}, true, 0)
	w.add(20, core.Config{Gateway: 2}, true, 0)
	w.add(20, core.Config{Gateway: 1}, true, 0)
	w.outcomeShare = func(r *request) uint8 {
		if r.Gateway == 0 {
			return 0
		}
		return wire.Everybody
	}
	w.play(2, rounds)

	for _, m := range w.members[len(own):] {
		if lost := m.lost(2, rounds); lost > 0 {
			t.Fatalf("another gateway's client lost %d rounds", lost)
		}
	}
	if lost := w.mostLost(2, rounds); lost > rounds/4 {
		t.Errorf("one of its clients lost %d rounds", lost)
	}
}

// crowdedAndSilent has gateways that drop every request from round 3's uploads on, except for claims if they shed clients.
func crowdedAndSilent(share uint8) *crowd {
	w := newCrowd(network(period, 6, 3))
	w.spread = 3 * time.Second
	w.add(200, core.Config{Gateway: -1}, true, 0)
	silence := w.net.Opens(3).Add(period / 2)
	w.at(silence, func() { w.share = share })
	w.health = func(_ *member, _ int, datagram bool) health { return map[bool]health{false: silent}[datagram] }
	w.script = func(r *request) bool {
		return w.now.After(silence) && (r.Message != core.Claim || share == wire.Everybody)
	}
	w.play(2, 6)
	return w
}

func TestAClientThatHearsOfAnOverloadCallsOffItsDial(t *testing.T) {
	w := crowdedAndSilent(wire.Everybody / 4)
	for _, m := range w.members {
		told := w.net.Deadline(3).Add(w.round(3).latency + period/10)
		if dials := m.did(core.Dial, 0); len(dials) > 0 && dials[len(dials)-1].at.After(told) {
			t.Fatalf("a client that had its outcome dialed %+v", dials)
		}
	}
}

func TestSilentCrowdedGatewaysGetTwoRequestsAPeriod(t *testing.T) {
	w := crowdedAndSilent(wire.Everybody)
	t.Log(w.report(5, 6))
	if w.each(5, 6, longOf) > 1.5 || w.each(5, 6, claimsOf) > 1 {
		t.Fail()
	}
}

// hedgingEarly has clients that send their hedged claims to gateway 0 before the deadline, as in a large round.
// That gateway is stolen, and responds to each with deceive.
func hedgingEarly(deceive func(r *request, pending func(share uint8))) *crowd {
	w := newCrowd(network(period, 3, 3))
	w.spread = 2 * time.Second
	w.add(20, core.Config{Gateway: 2}, true, 0)
	w.script = func(r *request) bool {
		if r.Gateway != 0 || !r.Hedged {
			return false
		}
		deceive(r, func(share uint8) {
			outcome := wire.Outcome{Status: wire.Pending, Shed: wire.Everybody - share}
			r.respond(w.sealer.Outcome(make([]byte, wire.OutcomeSize), &r.exchange, &outcome))
		})
		return true
	}
	return w
}

// The share lets the client into the open round, in which it has already uploaded, and not into the next.
func TestAStolenBackupCannotAimAShareAtTheNextRound(t *testing.T) {
	const rounds = 40
	deceived := 0
	w := hedgingEarly(func(r *request, pending func(uint8)) {
		deceived++
		pending(ticket.Serial(r.index).Draw(r.Round))
	})
	w.play(2, rounds)

	if lost := w.mostLost(2, rounds); lost > 0 || deceived == 0 {
		t.Errorf("%d false shares cost a client %d of %d rounds", deceived, lost, rounds)
	}
}

// Promise P86. A gateway can respond to one claim without end, and the network can replay a response.
func TestRepeatedOutcomesProvokeNoMoreRequests(t *testing.T) {
	w := hedgingEarly(func(r *request, pending func(uint8)) {
		for k := range 100 {
			r.w.after(time.Duration(k)*period/1000, func() { pending(0) })
		}
	})
	w.play(2, 6)

	if long := w.each(3, 6, longOf); long > 3 || long <= 1 {
		t.Errorf("a client sent %.1f long requests in a round", long)
	}
}
