package core_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
)

// busyGateways answer each KeyQuery after a delay, and finish no TLS handshake.
func busyGateways(delay time.Duration, opensHellos bool) *crowd {
	w := newCrowd(network(period, 6, 3))
	w.handshakeTime = forever
	w.script = func(r *request) bool {
		if r.Message == core.KeyQuery {
			w.after(delay, r.serve)
		}
		return r.Message == core.KeyQuery || (r.Message == core.Hello && !opensHellos)
	}
	w.add(20, core.Config{Gateway: -1}, false, 0)
	return w
}

// The client has asked four more gateways meanwhile, and begun to dial.
func TestALateKeyStillMakesAHandshakeAndCallsOffTheDial(t *testing.T) {
	const delay = 5 * time.Second
	w := busyGateways(delay, true)
	w.runUntil(w.now.Add(2 * period))

	for _, m := range w.members {
		first, hellos, dials := m.did(core.Send, core.KeyQuery)[0], m.did(core.Send, core.Hello), m.did(core.Dial, 0)
		if len(hellos) != 1 || hellos[0].Gateway != first.Gateway || hellos[0].at.Sub(first.at) > delay+4*w.delay {
			t.Fatalf("after %+v, its Hellos were %+v", first, hellos)
		}
		if last := dials[len(dials)-1]; last.at.After(hellos[0].at) || !m.Status(w.now).Datagrams {
			t.Fatalf("it last dialed %+v, and is %+v", last, m.Status(w.now))
		}
	}
}

// The cause may also be a path that drops long datagrams, so it must dial in the end.
func TestAClientThatWaitsForItsWelcomeAsksRarelyAndDialsLate(t *testing.T) {
	w := busyGateways(0, false)
	began := w.now
	w.runUntil(began.Add(9 * period))

	for _, m := range w.members {
		if hellos := m.did(core.Send, core.Hello); len(hellos) < 8 || len(hellos) > 11 {
			t.Fatalf("it sent %d Hellos in nine periods", len(hellos))
		}
		if dials := m.did(core.Dial, 0); len(dials) == 0 || dials[0].at.Sub(began) < 3*period {
			t.Fatalf("it dialed %+v", dials)
		}
	}
}
