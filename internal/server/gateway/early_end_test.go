package gateway_test

import (
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A ledger that has been replaced says at once that a round has ended. "Other round open" would be false before the deadline.
func TestARoundThatEndsEarlyRefusesNoUploadAsLate(t *testing.T) {
	withFixture(t, 1, 100, func(f *fixture) {
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			return record.Outcome.Encode(record.Ended{}), endpoint == "outcome"
		}
		s := f.start(0)
		first, second, third := s.newClient(1), s.newClient(2), s.newClient(3)
		f.sleepUntil(2, -period/2)
		first.ask(s, upload(2))

		f.sleepUntil(2, -period/20)
		if got := second.ask(s, upload(2)).only(); got != wire.Elsewhere {
			t.Errorf("before the deadline, the refusal is %v", got)
		}
		f.sleepUntil(2, period/20)
		if got := third.ask(s, upload(2)).only(); got != wire.OtherRound {
			t.Errorf("after the deadline, the refusal is %v", got)
		}
	})
}
