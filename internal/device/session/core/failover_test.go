package core_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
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
