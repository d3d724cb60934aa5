package messenger

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
)

func TestOnePaymentIsEnoughAfterARestart(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk, source := b.create(Options{Desk: "Desk"}), b.create(Options{})
		must(source.Knock("", must(desk.Card())))
		source.reopen()

		// The proof of work succeeds once, some rounds after the start.
		from, paid := time.Now().Add(3*source.net.Period()), false
		source.try = func(contact.Bill) (key [32]byte, found bool) {
			time.Sleep(source.net.Period() / 100)
			found = !paid && time.Now().After(from)
			paid = paid || found
			return [32]byte{1}, found
		}
		source.start()
		b.rounds(8)
		if used := source.Status().KnocksUsed; used != 1 {
			b.Errorf("%d knocks were sent", used)
		}
	})
}
