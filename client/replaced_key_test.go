package client

import (
	"context"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Promise: a stolen signing key is of no use against a client "when an edition with a new signing
// key that it has received begins" (docs/privacy.md).
//
// A thief announces the next rounds' keys to a client that is an edition behind, under the old
// signing key. The client then gets the edition that replaced that key.
func TestBugAReplacedSigningKeyIsNotTrustedOnceItsEditionIsKnown(t *testing.T) {
	if knownbug.Fails(t, "only the replaced signing key had signed") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		const replacedFrom, lastForged = 2, 5
		w := gw.New(t, 1)
		network, err := ParseNetwork(w.Net.Text())
		if err != nil {
			t.Fatal(err)
		}
		w.Announced = func(uint64) bool { return false }
		var forged []wire.Frame
		for round := uint64(replacedFrom); round <= lastForged; round++ {
			forged = append(forged, w.Announce(round))
		}
		w.Greet = func(c *gw.Conn) bool {
			if len(w.Dials()) == 1 {
				c.Send(forged...)
			}
			return true
		}

		line, err := New(Config{Network: network, Store: new(memoryStore), Dial: w.Dial, Compose: says("hello", true)})
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(5*time.Second, func() {
			w.Publish(replacedFrom, func(d *netconf.Configuration) { d.Positions[2].SigningKey = w.NewSigningKey() })
			if err := network.Adopt(w.Net.Text()); err != nil {
				t.Error(err)
			}
		})
		ctx, cancel := context.WithDeadline(t.Context(), w.Net.Opens(lastForged+1))
		defer cancel()
		line.Run(ctx)

		for _, e := range gw.Seen[wire.Upload](w) {
			t.Errorf("round %d got an onion, under keys that only the replaced signing key had signed", e.Frame.(wire.Upload).Round)
		}
	})
}
