package quiet

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/device/session/core"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A privacyOneProcessor makes a session's goroutine wait for the only processor. Session.Run calls
// Err each time that it wakes, before it reads the clock.
type privacyOneProcessor struct {
	context.Context
	busyFrom, busyUntil time.Time
}

func (p privacyOneProcessor) Err() error {
	if now := time.Now(); !now.Before(p.busyFrom) && now.Before(p.busyUntil) {
		time.Sleep(time.Until(p.busyUntil))
	}
	return p.Context.Err()
}

// privacyUploadTimes runs a session behind the slots' gate, as a messenger does, and returns when
// its uploads left. The gateway answers none of them. The first is placed so that its first repeat,
// a quarter of the way to the deadline, is due 10 µs into a slot's work.
func privacyUploadTimes(t *testing.T, work time.Duration) (times []time.Duration) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		w.Script = func(c *gw.Conn) bool { return c.Kind == wire.Upload }
		slots := NewSlots(gw.Period)
		deadline := w.Net.Deadline(1)
		workStarts := deadline.Add(-2500*time.Millisecond + 380*time.Millisecond)
		timerFires := workStarts.Add(10 * time.Microsecond)
		firstUpload := deadline.Add(-deadline.Sub(timerFires) * 4 / 3)

		ctx, stop := context.WithDeadline(t.Context(), deadline)
		defer stop()
		dial, listen := Gate(slots.Gate).Transport(ctx, 0, w.Dial, w.Listen)
		s := session.New(session.Config{Net: w.Net, Dial: session.TLS(w.Net, dial), Listen: listen, Seed: 1})
		var running sync.WaitGroup
		running.Go(func() { s.Run(privacyOneProcessor{ctx, workStarts, workStarts.Add(work)}) })

		time.Sleep(time.Until(firstUpload))
		s.Deliver(ctx, 1, 0, new(onion.Onion), nil)
		running.Wait()
		for _, e := range w.Uploads() {
			times = append(times, e.At.Sub(w.Net.Genesis))
		}
	})
	return times
}

// Promise: "The clock decides when traffic leaves" (docs/privacy.md). The work lies wholly inside
// a slot, while the gate is shut.
func TestATimerThatFiresDuringWorkDoesNotMoveALaterRetry(t *testing.T) {
	const idle, talking = 63 * time.Microsecond, 70 * time.Microsecond
	a, b := privacyUploadTimes(t, idle), privacyUploadTimes(t, talking)
	if len(a) < 3 {
		t.Fatalf("only %d uploads", len(a))
	}
	if !slices.Equal(a, b) {
		t.Errorf("uploads left at\n%v after work of %v, and at\n%v after work of %v", a, idle, b, talking)
	}
}

// The same holds for the caller's own timers: the one to ask for keys, and the one to upload. The
// request that leaves at once would wait at the gate, so the test looks at the first one that a timer sends.
func TestACallThatIsLateDoesNotMoveWhatFollowsIt(t *testing.T) {
	sent := func(upload bool, late time.Duration) (at time.Duration) {
		bubble.Test(t, func(t *testing.T) {
			w := gw.New(t, 1)
			w.Announced = func(uint64) bool { return upload }
			w.Script = func(c *gw.Conn) bool { return c.Kind == wire.Upload }
			ctx, stop := context.WithDeadline(t.Context(), w.Net.Deadline(1))
			defer stop()
			s := session.New(session.Config{Net: w.Net, Dial: session.TLS(w.Net, w.Dial), Listen: w.Listen, Seed: 1})
			var running sync.WaitGroup
			running.Go(func() { s.Run(ctx) })

			due := w.Net.Opens(1).Add(26 * time.Second)
			time.Sleep(time.Until(due) + late)
			if upload {
				s.DeliverFrom(ctx, due, 1, 0, new(onion.Onion), nil)
			} else {
				s.RouteFrom(ctx, due, 1)
			}
			running.Wait()

			requests := w.Seen(core.Keys)
			if upload {
				requests = w.Uploads()
			}
			for _, e := range requests {
				if e.At.After(due.Add(late)) {
					at = e.At.Sub(w.Net.Genesis)
					break
				}
			}
		})
		return at
	}

	for _, upload := range []bool{false, true} {
		if a, b := sent(upload, 63*time.Microsecond), sent(upload, 70*time.Microsecond); a == 0 || a != b {
			t.Errorf("a request left at %v after the shorter work, and at %v after the longer", a, b)
		}
	}
}
