package messenger

import (
	"errors"
	"testing"

	"github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

func TestWhatIdentifiesASourceIsRemovedOrRefused(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		const passphrase = "camión verde montaña lejana"
		dir := t.TempDir()
		must(0, Create(dir, []byte(passphrase), Options{Network: gatewaytest.New(t, 1).Net.Text()}))
		m := must(Open(dir, []byte(passphrase)))
		defer m.Close()
		card := must(convo.NewDesk(m.net, "Gazette")).Card(m.clock.Round())
		friend := must(m.Invite("Friend"))

		for text, want := range map[string]error{
			passphrase: ErrHasPassphrase,
			"Mine is Camion, verde,\nmontana, lejana.":   ErrHasPassphrase,
			"camión/verde; montaña – lejana":             ErrHasPassphrase,
			`{\rtf1{\info{\author A. Clerk}}The report}`: ErrNotText,
			"\x14\x04\x38\x04":                           ErrNotText,
		} {
			for _, err := range []error{errorOf(m.Send(friend, text)), errorOf(m.TipCost(text)), errorOf(m.KnockWithTip("", card, text))} {
				if !errors.Is(err, want) {
					t.Errorf("%q gives %v", text, err)
				}
			}
		}

		const marked = "The\u200b board agreed\U000e0041."
		must(m.Send(friend, marked))
		for _, id := range []ID{friend, must(m.KnockWithTip("", card, marked))} {
			if got := m.Messages(id); len(got) != 1 || got[0].Text != "The board agreed." || got[0].Stripped != 2 {
				t.Errorf("the messages are %+v", got)
			}
		}
	})
}
