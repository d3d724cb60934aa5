package client

import (
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// Promise: "The clock decides when traffic leaves" (docs/privacy.md).
//
// A gateway withholds a round's keys, and sends two earlier outcomes in one record, just over 1.5 s
// before the line's upload time. The work on the first reply delays the second reply's goroutine. As in
// TestASecondHoldCannotTimeTheFirstOnesWork, the test supplies that delay. The gateway can see
// when the gate is shut, since a probe then gets no answer.
func TestASecondReplyDoesNotShowHowLongTheFirstTook(t *testing.T) {
	const idle, talking = 63 * time.Microsecond, 70 * time.Microsecond
	const aim = (idle + talking) / 2

	// gate draws the gate in steps of 100 ms, from just before the outcomes on.
	gate := func(work time.Duration) (picture string) {
		bubble.Test(t, func(t *testing.T) {
			line, err := New(Config{Network: &Network{gw.New(t, 1).Net}, Store: new(memoryStore)})
			if err != nil {
				t.Fatal(err)
			}
			line.phase = 0
			arrival := line.sendAt(1).Add(-gw.Period/20 - aim)
			time.AfterFunc(time.Until(arrival), func() {
				line.awaitUpload(t.Context())
				time.Sleep(work)
				line.awaitUpload(t.Context())
			})

			time.Sleep(time.Until(arrival) - 50*time.Millisecond)
			for range 60 {
				if line.holdLeft() > 0 {
					picture += "#"
				} else {
					picture += "."
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
		return picture
	}
	if a, b := gate(idle), gate(talking); a != b {
		t.Errorf("the gate is shut at each #\nafter work of %v: %s\nafter work of %v: %s", idle, a, talking, b)
	}
}
