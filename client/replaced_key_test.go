package client

import (
	"context"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Promise: a stolen signing key is of no use against a client "when an edition with a new signing
// key that it has received begins" (docs/privacy.md).
//
// A thief announces the next rounds' keys to a client that is an edition behind, under the old
// signing key. The client then gets the edition that replaced that key.
func TestAReplacedSigningKeyIsNotTrustedOnceItsEditionIsKnown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const replacedFrom, lastForged = 2, 5
		w := gw.New(t, 1)
		network, err := ParseNetwork(w.Net.Text())
		if err != nil {
			t.Fatal(err)
		}
		forged := map[uint64]wire.PackedKeys{}
		for round := uint64(replacedFrom); round <= lastForged; round++ {
			forged[round] = wire.PackKeys(new(w.Announce(round)))
		}
		w.Amend = func(c *gw.Conn, a *wire.Answer) { a.Keys, a.HasKeys = forged[a.KeysRound(&c.Request)] }
		time.Sleep(gw.Period * 3 / 4) // so that the Welcome brings the first of them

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

		for _, e := range w.Uploads() {
			t.Errorf("round %d got an onion, under keys that only the replaced signing key had signed", e.Round)
		}
	})
}

// The edition comes after the line has looked its keys up, and before it composes. Only an edition
// that replaces a signing key costs the round.
func TestAnEditionThatComesJustBeforeComposeIsHeeded(t *testing.T) {
	for _, replaced := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			const round = 2
			w := gw.New(t, 1)
			network, err := ParseNetwork(w.Net.Text())
			if err != nil {
				t.Fatal(err)
			}
			line, err := New(Config{Network: network, Store: new(memoryStore), Dial: w.Dial})
			if err != nil {
				t.Fatal(err)
			}

			time.AfterFunc(time.Until(line.composeAt(round))-time.Second, func() {
				w.Publish(round, func(d *netconf.Configuration) {
					if replaced {
						d.Positions[2].SigningKey = w.NewSigningKey()
					}
				})
				if err := network.Adopt(w.Net.Text()); err != nil {
					t.Error(err)
				}
			})
			ctx, cancel := context.WithDeadline(t.Context(), w.Net.Deadline(round))
			defer cancel()
			line.Run(ctx)

			if uploaded := len(w.Uploads()) > 0; uploaded == replaced {
				t.Errorf("the key is replaced: %v; the round got an onion: %v", replaced, uploaded)
			}
		})
	}
}
