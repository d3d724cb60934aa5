package ticket

import (
	"errors"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

// Bug 1160. The observer sees in which rounds a client takes part, under a share of a half. It is given
// all but 12 bits of the serial, so that the search is short. That it can test a guess is the fault.
func TestBugTurnsUnderOverloadShowNoSerial(t *testing.T) {
	const serial Serial = 0x0123456789abcdef
	turns := func(s Serial) (in [80]bool) {
		for round := range in {
			in[round] = s.Draw(uint64(round)) < 128
		}
		return in
	}

	seen := turns(serial)
	fitting := 0
	for low := range Serial(1 << 12) {
		if turns(serial&^(1<<12-1)|low) == seen {
			fitting++
		}
	}

	var found error
	if fitting == 1 {
		found = errors.New("only the client's own serial fits its turns")
	}
	knownbug.FailsWith(t, found)
}
