package messenger

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/bubble"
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
