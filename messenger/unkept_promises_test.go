package messenger

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

// differs returns an error unless the texts are the wanted ones, in order.
func differs(got []string, want ...string) error {
	if slices.Equal(got, want) {
		return nil
	}
	return fmt.Errorf("the texts are %.20q, want %.20q", got, want)
}

func TestBugAShortMessageStaysBehindALongOne(t *testing.T) {
	withFixture(t, func(b fixture) {
		b.compress = true
		alice, bob, toBob, toAlice := b.pair()
		must(alice.Send(toBob, prose()))
		must(alice.Send(toBob, "short"))
		b.until("both have arrived", func() bool { return len(bob.Messages(toAlice)) == 2 })
		knownbug.FailsWith(b.T, differs(bob.texts(toAlice, false), alice.texts(toBob, true)...))
	})
}

func TestBugADeskThatWasOffForOverADayGetsItsTips(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"}).start()
		source := b.create(Options{}).start()
		card := must(desk.Card())
		b.rounds(2)
		check(desk.Close())

		toDesk := must(source.KnockOnce("", card, "a tip"))
		b.until("the tip is posted", func() bool { return source.tipState(toDesk) == TipPosted })
		check(source.Close())
		time.Sleep(client.BoardsKept + 3*time.Hour)

		desk.reopen().start()
		source.reopen().start()
		b.rounds(60)
		var missed error
		if len(desk.requests()) == 0 {
			missed = errors.New("both are online again, and the desk has no request")
		}
		knownbug.FailsWith(b.T, missed)
	})
}

func TestBugAFolderThatIsPutBackSendsNoCancelledMessage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, alice, bob := newCalmHistory(t, 0)
		text := h.write(alice, 1)
		goBack := h.keep(alice, byHand)
		check(h.cancel(alice))
		goBack()
		h.settle()

		var sent error
		if h.look(bob); bob.has(text) {
			sent = errors.New("the cancelled message has arrived")
		}
		knownbug.FailsWith(t, sent)
	})
}
