package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// toldOfCongestion has TLS clients whose gateways say "congested" in every Answer.
func toldOfCongestion(period time.Duration) *crowd {
	w := newCrowd(network(period, 3, 3))
	w.congested = true
	w.add(60, core.Config{Gateway: -1, TLSOnly: true}, true, 0)
	return w
}

// readLate makes the gateways read what is sent between two times so much later.
func (w *crowd) readLate(from, until time.Time, delay time.Duration) {
	w.script = func(r *request) bool {
		if w.now.Before(from) || !w.now.Before(until) {
			return false
		}
		w.after(delay, r.serve)
		return true
	}
}

func TestAGatewayThatDiesAfterSayingCongestedCostsNoLaterRound(t *testing.T) {
	for _, period := range []time.Duration{15 * time.Second, 30 * time.Second, time.Minute} {
		for eighths := range time.Duration(8) {
			t.Run(fmt.Sprintf("%v, %d eighths", period, eighths+1), func(t *testing.T) {
				w := toldOfCongestion(period)
				w.readLate(w.net.Opens(3), w.net.Deadline(3), period/8)
				w.fail(w.net.Opens(6).Add(period*(eighths+1)/8), silent, inFirstZone)
				w.play(2, 9)

				if included, latency := w.worst(7, 9); included < 1 || latency > period/2 {
					t.Error("after the failure,", w.report(7, 9))
				}
				if _, latency := w.worst(6, 6); latency > period {
					t.Error("in the round of the failure,", w.report(6, 6))
				}
				for _, m := range w.members {
					// One that missed the round may need a further gateway to confirm that.
					if dials := m.did(core.Dial, 0); len(dials) > 3 || (len(dials) > 1 && !inFirstZone(dials[0].Gateway)) {
						t.Errorf("a client of gateway %d dialed %d times", dials[0].Gateway, len(dials))
					}
				}
			})
		}
	}
}

// These clients have every reason to be patient, so they dial only when a round is in doubt.
func TestAPatientClientKeepsTheSpareThatAnswers(t *testing.T) {
	for name, trouble := range map[string]func(*crowd){
		"late responses": func(w *crowd) { w.readLate(w.net.Opens(3), w.net.Deadline(5), period/8) },
		"a lower share":  func(w *crowd) { w.share = wire.Everybody - 1 },
	} {
		t.Run(name, func(t *testing.T) {
			w := toldOfCongestion(period)
			trouble(w)
			w.fail(w.net.Deadline(5), silent, inFirstZone)
			w.play(2, 11)

			for _, m := range w.members {
				dials := m.did(core.Dial, 0)
				for _, upload := range m.did(core.Write, core.Upload) {
					if inFirstZone(upload.Gateway) && len(dials) > 1 && upload.at.After(dials[1].at.Add(time.Second)) {
						t.Fatalf("round %d's upload went to the dead gateway, although another had answered", upload.Round)
					}
				}
			}
			if included, _ := w.worst(9, 11); included < 0.95 {
				t.Error(w.report(9, 11))
			}
		})
	}
}

// Lateness must not create work. Only a sudden long silence may cost a dial, and only one.
func TestLateResponsesFromCongestedGatewaysCauseFewDials(t *testing.T) {
	for _, c := range []struct {
		delay time.Duration
		dials float64
	}{{period / 8, 0}, {period / 3, 1}, {period * 2 / 5, 1}} {
		w := toldOfCongestion(period)
		for _, m := range w.members {
			m.phase = period / 2 // so that the uploads still get in
		}
		w.readLate(w.net.Opens(5), w.net.Deadline(12), c.delay)
		w.play(2, 12)

		if dials := 9 * w.each(4, 12, dialsOf); dials > c.dials+0.001 {
			t.Errorf("with responses %v late, each client dialed %.2f times", c.delay, dials)
		}
	}
}
