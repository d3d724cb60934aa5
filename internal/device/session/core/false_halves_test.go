package core_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A stolen gateway answers sooner than the others, and names another epoch each time, so that no two halves fit.
func TestFalseHalvesDoNotKeepANewcomerAtTheirGateway(t *testing.T) {
	const thief = 0
	w := newCrowd(network(period, 9, 3))
	epoch := uint8(w.epoch.Number)
	w.script = func(r *request) bool {
		switch {
		case r.Gateway != thief:
			w.after(200*time.Millisecond, r.serve)
		case r.Message == core.KeyQuery:
			q := nt.Must(wire.ParseKeyQuery(r.bytes))
			epoch++
			r.respond(wire.KeyHalf{KeyQuery: q, Epoch: epoch, Bytes: &w.signedKey()[q.Half]}.Append(nil))
		}
		return true
	}
	m := w.add(1, core.Config{Gateway: thief}, false, 0)[0]
	w.runUntil(w.now.Add(period / 2))

	_, joined := m.Credential()
	if queries := len(m.did(core.Send, core.KeyQuery)); !joined || queries > 16 {
		t.Errorf("it sent %d KeyQuerys in half a period, and its having a ticket is %v", queries, joined)
	} else {
		t.Log(queries)
	}
}
