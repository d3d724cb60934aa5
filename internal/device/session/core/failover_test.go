package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// These tests are the model behind journal/silent-gateways.md.

// onFullGateways has TLS clients, 80 ms from gateways that announce the spread of 55,000 clients each.
// As in the test bed, they upload until two seconds before the deadline.
func onFullGateways(expected time.Duration) *crowd {
	w := newCrowd(network(period, 18, 3))
	w.delay = 27 * time.Millisecond
	w.spread = 2 * time.Second
	w.expected = expected
	w.latency = func(uint64) time.Duration { return 3 * time.Second }
	for _, m := range w.add(500, core.Config{Gateway: -1, TLSOnly: true}, true, 0) {
		m.phase = period/2 + w.within(period/2-2*time.Second)
	}
	return w
}

func TestLateUploadsLeaveAFullGatewayThatIsSilent(t *testing.T) {
	w := onFullGateways(5 * time.Second)
	w.fail(w.net.Deadline(3).Add(-6*time.Second), silent, inFirstZone)
	w.play(2, 3)

	t.Log(w.report(3, 3))
	if included, _ := w.worst(2, 3); included < 1 || w.each(2, 2, dialsOf) > 0 {
		t.Fail()
	}
}

func TestTLSClientsSoonNoticeThatAFullGatewayIsSilent(t *testing.T) {
	for _, expected := range []time.Duration{2 * time.Second, 4 * time.Second, 5 * time.Second} {
		w := onFullGateways(expected)
		w.fail(w.net.Deadline(2), silent, inFirstZone)
		w.play(2, 2)

		last := w.round(2).percentile(1000)
		t.Logf("E = %v: the last reply came at %v, for %.2f dials each", expected, last, w.each(3, 3, dialsOf))
		if last > 3500*time.Millisecond || w.each(3, 3, dialsOf) > 0.4 { // a third of them must dial
			t.Fail()
		}
	}
}

// The other zones' gateways each need about seven seconds for the handshakes of the lost zone's clients.
func TestALostZonesTLSClientsDialOnlyOnce(t *testing.T) {
	w := onFullGateways(5 * time.Second)
	displaced := len(w.members) / 3
	w.at(w.net.Deadline(2), func() { w.handshakeTime = 7 * time.Second * 12 / time.Duration(displaced) })
	w.fail(w.net.Deadline(2), silent, inFirstZone)
	w.play(2, 2)
	w.runUntil(w.net.Deadline(4))

	last, dials := w.round(2).percentile(990), w.each(3, 3, dialsOf)
	t.Logf("99%% had their replies by %v, for %.2f dials each", last, dials)
	if last > 15*time.Second || dials > 0.4 { // a third of them must dial
		t.Fail()
	}
}

// A dial cannot tell a second silent gateway from a long queue, and its timeout must not use up the time for a third.
func TestAnUploadGetsPastTwoFullGatewaysThatAreSilent(t *testing.T) {
	w := onFullGateways(5 * time.Second)
	for _, m := range w.members {
		m.phase = period - 10*time.Second
	}
	silentFor := map[*member][]int{} // the first two gateways that each client tries
	w.health = func(m *member, gateway int, _ bool) health {
		if w.now.After(w.net.Deadline(3).Add(-11*time.Second)) && len(silentFor[m]) < 2 && !slices.Contains(silentFor[m], gateway) {
			silentFor[m] = append(silentFor[m], gateway)
		}
		return map[bool]health{true: silent}[slices.Contains(silentFor[m], gateway)]
	}
	w.play(2, 3)

	if included, _ := w.worst(3, 3); included < 1 {
		t.Errorf("%.0f%% of the uploads got in", 100*included)
	}
}

// A third of the clients need handshakes before the deadline, and the other zones need seven seconds for those.
func TestHedgedDialsDoNotProlongTheQueuesAfterALostZone(t *testing.T) {
	w := onFullGateways(5 * time.Second)
	for _, m := range w.members {
		m.phase = period - 12*time.Second
	}
	displaced := len(w.members) / 3
	w.at(w.net.Deadline(2), func() { w.handshakeTime = 7 * time.Second * 12 / time.Duration(displaced) })
	w.fail(w.net.Deadline(3).Add(-13*time.Second), silent, inFirstZone)
	w.play(2, 3)

	t.Log(w.report(3, 3))
	if included, _ := w.worst(3, 3); included < 0.97 || w.each(3, 3, dialsOf) > 0.7 {
		t.Fail()
	}
}

// Half of the gateways, in all zones, fall silent just after the deadline.
func TestTLSClientsGetPastManyFullGatewaysThatAreSilent(t *testing.T) {
	w := onFullGateways(5 * time.Second)
	w.fail(w.net.Deadline(2), silent, func(gateway int) bool { return gateway < 9 })
	w.play(2, 2)
	w.runUntil(w.net.Deadline(20))

	r := w.round(2)
	t.Logf("90%%, 99%% and all had their replies by %v, %v and %v", r.percentile(900), r.percentile(990), r.percentile(1000))
	if r.percentile(990) > period {
		t.Fail()
	}
}

// The other zones have so many handshakes to make that a client's first two dials time out.
func TestATLSClientDoesNotSoonDialItsSilentZoneAgain(t *testing.T) {
	w := onFullGateways(5 * time.Second)
	w.health = func(m *member, gateway int, _ bool) health {
		since := w.now.Sub(w.net.Deadline(2))
		queued := gateway != m.Status(w.now).Gateway && since < 12*time.Second
		return map[bool]health{true: silent}[since > 0 && (inFirstZone(gateway) || queued)]
	}
	w.play(2, 2)
	w.runUntil(w.net.Deadline(4))

	last := w.round(2).percentile(1000)
	t.Log("the last reply came at", last)
	if last > 22*time.Second {
		t.Fail()
	}
}

// As in workloads/zones.toml, the zones fail one after another, each just after the last has returned. The onions
// of the last one's clients name its shards, for which each other zone has room for a third of the capacity.
func TestAZonesClientsSpreadEvenlyAfterEarlierFailures(t *testing.T) {
	effort.SkipUnlessFull(t)
	const clients = 900
	const capacity = clients * 5 / 4 // as in the test bed
	for _, tlsOnly := range []bool{false, true} {
		w := newCrowd(network(period, 9, 3))
		w.add(clients, core.Config{Gateway: -1, TLSOnly: tlsOnly}, true, 0)
		w.health = func(_ *member, gateway int, _ bool) health {
			since := w.now.Sub(w.net.Deadline([...]uint64{2, 8, 5}[gateway%3]))
			return map[bool]health{true: silent}[0 < since && since < 84*time.Second]
		}

		// A datagram client that has gone home before its upload names its home's shard.
		stranded := map[*member]bool{}
		for _, m := range w.members {
			at := w.net.Opens(9)
			if !tlsOnly {
				at = at.Add(m.phase)
			}
			w.at(at, func() {
				if m.Status(w.now).Gateway%3 == 1 {
					stranded[m] = true
				}
			})
		}
		var went [3]int
		w.script = func(r *request) bool {
			if r.Message == core.Upload && r.Round == 9 && stranded[r.member] && !w.round(9).included[r.member] {
				went[r.Gateway%3]++
			}
			return false
		}
		w.play(2, 9)

		t.Logf("TLS %v: the %d clients of zone 1 went to zones %v, and lost up to %d rounds", tlsOnly, len(stranded), went, w.mostLost(2, 9))
		if most := max(went[0], went[2]); most > len(stranded)*55/100 || most > capacity/3 || went[1] > 0 || w.mostLost(2, 9) > 0 {
			t.Fail()
		}
	}
}
