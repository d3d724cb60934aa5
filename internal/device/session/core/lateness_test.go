package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// These tests are the model behind journal/needless-dials.md.

func TestLossAndLateRoundsCauseNoDials(t *testing.T) {
	for _, c := range []struct {
		loss         float64
		late         time.Duration
		claims, dial float64
	}{
		{0, 0, 1, 0},
		{0.01, 0, 1, 0.002},
		{0, 4 * time.Second, 2.6, 0},
		{0, 8 * time.Second, 3.6, 0},
	} {
		w := onFullGateways(7 * time.Second)
		w.loss = c.loss
		w.latency = func(uint64) time.Duration { return 6*time.Second + c.late }
		w.play(2, 3)

		t.Logf("%+v: %s", c, w.report(3, 3))
		if w.each(3, 3, claimsOf) > c.claims || w.each(3, 3, dialsOf) > c.dial {
			t.Fail()
		}
	}
}

// delayRequests makes the gateway that each client has at a time read its requests of one kind late, in one round.
func (w *crowd) delayRequests(what core.Message, round uint64, by time.Duration) {
	first := map[*member]int{}
	w.script = func(r *request) bool {
		if r.Message != what || r.Round != round {
			return false
		}
		if _, known := first[r.member]; !known {
			first[r.member] = r.Gateway
		}
		if first[r.member] != r.Gateway {
			return false
		}
		w.after(by, r.serve)
		return true
	}
}

// The client has turned to its spare by the time its home responds. It must not need a second handshake to return.
func TestAFalseAlarmCostsOneDial(t *testing.T) {
	w := onFullGateways(7 * time.Second)
	w.latency = func(uint64) time.Duration { return 6 * time.Second }
	w.delayRequests(core.Claim, 2, 3*time.Second)
	w.play(2, 7)

	dials := 5 * w.each(3, 7, dialsOf)
	t.Logf("%.2f dials each", dials)
	if included, _ := w.worst(2, 7); included < 1 || dials != 1 {
		t.Fail()
	}
}

// The gateways take the uploads, and their Answers are lost. The replies then show that datagrams get through.
func TestAReplyByDatagramCallsOffTheDial(t *testing.T) {
	w := newCrowd(network(period, 18, 3))
	w.spread = 2 * time.Second
	w.expected = 7 * time.Second
	w.latency = func(uint64) time.Duration { return 6 * time.Second }
	for _, m := range w.add(500, core.Config{Gateway: -1}, true, 0) {
		m.phase = period - 3*time.Second
	}
	w.script = func(r *request) bool {
		if r.Message != core.Upload || r.Round != 2 || w.open() != 2 {
			return false
		}
		w.round(2).included[r.member] = true
		r.owe()
		return true
	}
	w.play(2, 3)

	dials := 2 * w.each(2, 3, dialsOf)
	t.Logf("%.2f dials each", dials)
	if included, _ := w.worst(2, 3); included < 1 || dials > 0.3 { // some are due before the reply
		t.Fail()
	}
}

// The intake logs confirm three seconds late, and the gateways say so.
func TestAPendingUploadIsNotRepeatedAndCausesNoDial(t *testing.T) {
	w := onFullGateways(7 * time.Second)
	w.script = func(r *request) bool {
		if r.Message != core.Upload || r.Round != 2 || w.open() != 2 {
			return false
		}
		w.round(2).included[r.member] = true
		r.owe()
		r.tell(wire.Pending)
		w.after(3*time.Second, func() { r.answer(wire.Accepted) })
		return true
	}
	w.play(2, 3)

	t.Log(w.report(2, 3))
	if included, _ := w.worst(2, 3); included < 1 || w.each(2, 3, dialsOf) > 0 || w.round(2).sent[core.Upload] != len(w.members) {
		t.Fail()
	}
}

func TestAPendingUploadIsRepeatedOnceItsGatewayHasDied(t *testing.T) {
	w := onFullGateways(7 * time.Second)
	for _, m := range w.members {
		m.phase = period / 2
	}
	w.script = func(r *request) bool {
		dies := r.Message == core.Upload && inFirstZone(r.Gateway)
		if dies {
			r.tell(wire.Pending)
		}
		return dies
	}
	w.fail(w.net.Deadline(2).Add(-5*time.Second), refusing, inFirstZone)
	w.play(2, 2)

	if included, _ := w.worst(2, 2); included < 1 {
		t.Errorf("%.0f%% of the uploads got in", 100*included)
	}
}

// A pending upload has no timeout, so the client finds out only by its claim. That must cost no further round.
func TestAGatewayThatFallsSilentWithAPendingUploadCostsOneRound(t *testing.T) {
	w := onFullGateways(7 * time.Second)
	w.script = func(r *request) bool {
		dies := r.Message == core.Upload && r.Round == 2 && inFirstZone(r.Gateway)
		if dies {
			r.tell(wire.Pending)
		}
		return dies
	}
	w.fail(w.net.Deadline(2).Add(-3*time.Second), silent, inFirstZone)
	w.play(2, 4)

	t.Log(w.report(2, 2))
	if included, _ := w.worst(3, 4); included < 1 {
		t.Errorf("in the next rounds %s", w.report(3, 4))
	}
}

// The other zones need 20 s for the handshakes of the lost zone's clients, which is twice a dial's timeout.
func TestALongQueueOfHandshakesCausesNoMoreDials(t *testing.T) {
	w := onFullGateways(5 * time.Second)
	displaced := len(w.members) / 3
	w.at(w.net.Deadline(2), func() { w.handshakeTime = 20 * time.Second * 12 / time.Duration(displaced) })
	w.fail(w.net.Deadline(2), silent, inFirstZone)
	w.play(2, 3)

	dials := float64(w.round(3).dials) / float64(displaced)
	t.Logf("%.2f dials for each displaced client; the replies came by %v; in the next round %s", dials, w.round(2).percentile(1000), w.report(3, 3))
	if dials > 1.2 || w.round(2).percentile(1000) == forever {
		t.Fail()
	}
}

// The gateways' machines drop everything, as nearly happens when a crowd has filled their links.
func TestANewClientThatHearsNothingSeldomDials(t *testing.T) {
	w := newCrowd(network(period, 18, 3))
	w.health = func(*member, int, bool) health { return silent }
	w.add(200, core.Config{Gateway: -1}, false, 0)
	w.runUntil(w.now.Add(4 * period))

	dials := 5 * w.each(0, 4, dialsOf)
	t.Logf("%.2f dials each", dials)
	if dials > 4 {
		t.Fail()
	}
}

// It has not yet heard whether the gateways are full.
func TestANewClientKeepsItsPlaceInAQueueOfHandshakes(t *testing.T) {
	const clients = 900
	w := newCrowd(network(period, 6, 3))
	w.handshakeTime = 20 * time.Second * 6 / clients
	w.add(clients, core.Config{Gateway: -1, TLSOnly: true}, false, 0)
	w.runUntil(w.now.Add(period))

	dials := 3 * w.each(0, 2, dialsOf)
	t.Logf("%.2f dials each", dials)
	if dials > 1.01 || slices.ContainsFunc(w.members, func(m *member) bool { return m.Status(w.now).State != core.Connected }) {
		t.Fail()
	}
}

// One half of the key shows that datagrams get through, so the gateways are probably short of capacity.
func TestANewClientWithHalfOfTheKeyDialsLate(t *testing.T) {
	w := newCrowd(network(period, 6, 3))
	answered := map[*member]bool{}
	w.script = func(r *request) bool {
		lost := r.Kind == core.Send && answered[r.member]
		answered[r.member] = true
		return lost
	}
	w.add(100, core.Config{Gateway: -1}, false, 0)
	began := w.now
	w.runUntil(began.Add(9 * period))

	for _, m := range w.members {
		if dials := m.did(core.Dial, 0); len(dials) == 0 || dials[0].at.Sub(began) < 4*period {
			t.Fatalf("it dialed %+v", dials)
		}
	}
}

// Every request waits for 12 s in the queue of a full link, where no dial can succeed in a hedge's time.
func TestAClientWhoseResponsesComeLateHedgesNoDial(t *testing.T) {
	w := onFullGateways(7 * time.Second)
	w.at(w.net.Deadline(2), func() { w.handshakeTime = forever })
	w.health = func(m *member, gateway int, _ bool) health {
		return map[bool]health{true: silent}[w.open() > 2 && gateway != m.Status(w.now).Gateway]
	}
	w.script = func(r *request) bool {
		if w.open() > 2 {
			w.after(12*time.Second, r.serve)
		}
		return w.open() > 2
	}
	w.play(2, 6)

	t.Logf("%.2f dials each in the first slow round, and then %.2f", w.each(3, 3, dialsOf), w.each(4, 6, dialsOf))
	for _, m := range w.members {
		for _, dial := range m.did(core.Dial, 0) {
			if hedged := dial.Until.Sub(dial.at) == period/10; hedged && dial.at.After(w.net.Opens(4).Add(period/2)) {
				t.Fatalf("it hedged %+v", dial)
			}
		}
	}
}
