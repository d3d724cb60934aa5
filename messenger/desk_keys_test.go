package messenger

import (
	"encoding/json"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Promise: a desk's dated key "is deleted once no kept board can hold a knock to it, read or not"
// (docs/privacy.md), and "a corrupt position 1 can delay it by a day" (docs/messenger.md).
//
// Position 1 serves every board and every round's signed keys, and lies only about the outcomes of
// the desk's lines. The desk gets a tip, and the user deletes it. Ten days later the desk is
// online again and reads all the boards that are kept. Then it is seized.
func TestAGatewayCannotMakeADeskKeepItsOldKeys(t *testing.T) {
	effort.SkipUnlessFull(t)
	lies := map[string]func(*gw.Conn){
		"honest": nil,
		"every outcome has expired": func(c *gw.Conn) {
			c.Answer(wire.Accepted)
			c.Tell(wire.Expired)
		},
		"every upload is late": func(c *gw.Conn) {
			c.SayOpen(c.Round + 1)
		},
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			withFixtureOver(t, false, func(b fixture) {
				const text = "The harbour's accounts for March were signed twice."
				const knockRound = 2

				// Only the desk uses TLS, which is how this gateway tells it from the source.
				b.Script = func(c *gw.Conn) bool {
					if c.Kind != wire.Upload || c.Datagram || lie == nil {
						return false
					}
					lie(c)
					return true
				}
				desk := b.create(Options{Desk: "Desk"})
				desk.tlsOnly = true
				desk.start()
				source := b.create(Options{}).start()
				b.rounds(1)
				must(source.KnockWithTip("", must(desk.Card()), text))
				b.until("the desk has the tip", func() bool {
					contacts := desk.Contacts()
					return len(contacts) == 1 && len(desk.texts(contacts[0].ID, false)) == 1
				})
				check(desk.DeclineAll())
				check(source.Close())
				check(desk.Close())

				time.Sleep(10 * 24 * time.Hour)
				desk.reopen().start()
				b.rounds(12)
				status := desk.Status()
				if status.BoardsBehind > 0 {
					b.Fatalf("the desk has not read the boards: %+v", status)
				}

				var seized convo.Desk
				check(json.Unmarshal(desk.records()[deskRecord], &seized))
				key, kept := seized.Key(knockRound)
				if !kept {
					return
				}
				b.Errorf("after ten days the store has the first day's key; the desk was %q, and its clock was wrong: %v", status.State, status.ClockWrong)
				if got := privacyOpenRecordedTip(b, &seized, key, knockRound); got == text {
					b.Errorf("with the recorded boards, that key gives the deleted tip: %q", got)
				}
			})
		})
	}
}

// privacyOpenRecordedTip reads a tip from recorded boards, with a seized desk's keys.
func privacyOpenRecordedTip(b fixture, seized *convo.Desk, key [32]byte, knockRound uint64) string {
	notes := onion.OpenKnocks(b.Net.ID, knockRound, (*onion.PrivateKey)(&key), b.Board(knockRound))
	if len(notes) == 0 {
		return ""
	}
	_, tipKey, _ := seized.SplitNote(notes[0])

	var pieces []convo.TipPiece
	for round := knockRound + 1; round < knockRound+40; round++ {
		if box := b.Board(round); len(box) == onion.BoxSize {
			if piece, found := convo.NewTipBoard(round, [][64]byte{[64]byte(box[onion.KeySize:])}).Find(&tipKey); found {
				pieces = append(pieces, piece)
			}
		}
	}
	textKey, err := seized.OpenTip(&tipKey, knockRound, pieces)
	if err != nil {
		return ""
	}
	text, _ := textKey.Text(pieces)
	return text
}
