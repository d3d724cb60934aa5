package history

import (
	"math"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/clock"
)

func TestStartingTheTimersNeedsNoRoom(t *testing.T) {
	e := Entry{Number: 1, Text: "text", Keep: time.Hour}
	before, _ := e.MarshalJSON()
	after, _ := e.timed(clock.Moment{Wall: time.Unix(2e9, 999_999_999).UTC(), Ran: math.MaxInt64 / 2}).MarshalJSON()
	if len(after) > len(before) || len(after) == 0 {
		t.Errorf("%s has become %s", before, after)
	}
}
