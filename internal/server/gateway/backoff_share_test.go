package gateway

import (
	"testing"
	"time"
)

func TestPausesTakeHalfOfTheTimeWhileDropsNeverEnd(t *testing.T) {
	const length = 20 * time.Second
	var dropped uint64
	b := newBackoff(func() uint64 { dropped++; return dropped })

	start := time.Now()
	var paused time.Duration
	for at := time.Duration(0); at < length; at += time.Millisecond {
		if b.pause(start.Add(at)) > 0 {
			paused += time.Millisecond
		}
	}
	if want := time.Second + (length-time.Second)/2; (paused - want).Abs() > 2*dropPause {
		t.Errorf("the pauses took %v of %v, want %v", paused, length, want)
	}
}
