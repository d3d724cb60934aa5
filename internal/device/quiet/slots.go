package quiet

import (
	"context"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
)

// Slots is time-division multiplexing of a processor that several lines share, because one
// line's connection can be used to time another line's work. A period has 60 slots. At 30 s:
//
//	  0 to 375 ms   traffic leaves
//	375 to 500 ms   the gate is shut
//	380 to 440 ms   work on secrets may start
//
// The slots are counted from when they were made. So clients do not all send in step, and the
// slots show nothing but that time.
type Slots struct {
	start time.Time
	unit  time.Duration // a hundredth of a slot
}

// The parts of a slot, in hundredths.
const (
	slotsPerPeriod = 60
	gateShuts      = 75
	workFrom       = 76
	workUntil      = 88
	slotEnds       = 100
)

// maxAttempts is how many slots Await tries. A machine that wakes too late for all of them is
// so busy that waiting longer would stop the work altogether.
const maxAttempts = 10

// NewSlots starts the first slot now.
func NewSlots(period time.Duration) Slots { return SlotsFrom(time.Now(), period) }

// SlotsFrom returns slots that are in step with those whose Began gave the time, perhaps in another process.
func SlotsFrom(began time.Time, period time.Duration) Slots {
	return Slots{start: began, unit: period / slotsPerPeriod / slotEnds}
}

// Began is when the present slot did.
func (s Slots) Began() time.Time { return time.Now().Add(-s.elapsed()) }

func (s Slots) elapsed() time.Duration { return time.Since(s.start) % (slotEnds * s.unit) }

// Gate is the slots' Gate.
func (s Slots) Gate() time.Duration {
	if at := s.elapsed(); at >= gateShuts*s.unit {
		return slotEnds*s.unit - at
	}
	return 0
}

// Next waits for the next moment at which work may start. It reports whether ctx is still live.
func (s Slots) Next(ctx context.Context) bool {
	left := workFrom*s.unit - s.elapsed()
	if left <= 0 {
		left += slotEnds * s.unit
	}
	return sleep.For(ctx, left)
}

// Await returns as soon as work may start, or ctx has ended. Call it before each short piece of
// work. When many are waiting, those that get the processor too late wait for the next slot.
func (s Slots) Await(ctx context.Context) {
	for range maxAttempts {
		at := s.elapsed()
		if (at >= workFrom*s.unit && at < workUntil*s.unit) || !s.Next(ctx) {
			return
		}
	}
}
