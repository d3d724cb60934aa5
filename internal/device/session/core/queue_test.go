package core_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
)

// behindAQueue has gateways that read each datagram only after a delay, and finish no TLS handshake.
func behindAQueue(delay time.Duration) *crowd {
	w := newCrowd(network(period, 9, 3))
	w.handshakeTime = forever
	w.script = func(r *request) bool {
		w.after(delay, r.serve)
		return true
	}
	return w
}

func TestANewcomerAddsFewQueriesToALongQueue(t *testing.T) {
	const clients = 200
	w := behindAQueue(12 * time.Second)
	w.add(clients, core.Config{Gateway: -1}, false, 0)
	w.runUntil(w.now.Add(period))

	queries := 0
	for _, m := range w.members {
		queries += len(m.did(core.Send, core.KeyQuery))
		if _, ok := m.Credential(); !ok {
			t.Fatalf("it has no ticket after %+v", m.log)
		}
	}
	t.Logf("each sent %.1f KeyQuerys", float64(queries)/clients)
	if queries > 9*clients {
		t.Fail()
	}
}

// The gateways say nothing of congestion, since they cannot see the queue.
func TestALateWelcomeThinsOutTheRepeatsOfAnUpload(t *testing.T) {
	const clients, round = 200, 2
	w := behindAQueue(12 * time.Second)
	w.runUntil(w.net.Opens(round - 1).Add(period * 7 / 30))
	w.add(clients, core.Config{Gateway: -1}, false, 0)
	w.play(round, round)

	r := w.round(round)
	t.Logf("%d clients sent %d uploads, %d hedged claims and %d requests for keys", clients, r.sent[core.Upload], r.hedged, r.sent[core.Keys])
	if uploads := r.sent[core.Upload]; uploads < clients || uploads > 3*clients {
		t.Fail()
	}
}

func TestAPromptAnswerEndsWhatALateOneBegan(t *testing.T) {
	const clients, round = 50, 2
	w := newCrowd(network(period, 9, 3))
	w.script = func(r *request) bool {
		if r.Message == core.Hello {
			w.after(5*time.Second, r.serve)
		}
		return r.Message == core.Hello
	}
	w.runUntil(w.net.Opens(round - 1).Add(period * 2 / 3))
	w.add(clients, core.Config{Gateway: -1}, false, 0)
	w.play(round, round)

	if hedged := w.round(round).hedged + w.round(round+1).hedged; hedged != clients {
		t.Errorf("%d of %d clients hedged", hedged, clients)
	}
}
