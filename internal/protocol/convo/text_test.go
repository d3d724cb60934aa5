package convo

import (
	"errors"
	"strings"
	"testing"
)

func TestAnInvitationIsFoundInTheTextAroundIt(t *testing.T) {
	text := Invite(net, firstRound).Invitation()
	card := must(NewDesk(net, "desk")).Card(firstRound)
	for pasted, want := range map[string]error{
		"Here it is: " + text + " see you at 7":                 nil,
		"«" + strings.ToLower(text) + "».":                      nil,
		text[:5] + "\u00ad" + text[5:50] + "\u200b" + text[50:]: nil,
		"> " + text[:50] + "\r\n> " + text[50:]:                 nil,
		text[:50] + "… sorry, again: " + text + text:            nil,
		card + " or " + text:                                    nil,
		"Here it is: " + card:                                   ErrKind,
		text[:50] + " see you at seven, or a little later":      ErrMistyped,
		text + " " + Invite(net, firstRound).Invitation():       ErrSeveral,
		"\x89PNG\x00": ErrNotText,
	} {
		if _, err := Join(net, pasted, firstRound, nil); !errors.Is(err, want) {
			t.Errorf("%.60q gives %v, want %v", pasted, err, want)
		}
	}
}

// A card's last letter has a different number of spare bits for each length.
func TestACardOfAnyLengthIsFoundBeforeOtherWords(t *testing.T) {
	for length := 1; length <= 5; length++ {
		card := must(NewDesk(net, strings.Repeat("d", length))).Card(firstRound)
		for extra := range 9 {
			if got, err := FindCard(card + "\n" + strings.Repeat("z", extra)); got != card {
				t.Errorf("a name of %d letters, and %d more after the card: %v", length, extra, err)
			}
		}
	}
}
