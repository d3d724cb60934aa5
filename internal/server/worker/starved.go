package worker

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/api"
)

// A worker that runs for only a moment now and then, as on a machine that is thrashing, still answers
// pings and passes its self-test. Every stage of a round would wait for it. So it also tests how late its
// own timers fire. It is starved, and says that it is impaired, if several in a row are very late while
// most of the workers that it asks have had no late timer. In a general overload they have had some.
//
// Like the self-test, this involves no round, and runs only while somebody pings or tests the worker. A worker's own
// work does not make it starved, since Go preempts that after about 10 ms for a timer that is due.

const (
	timerTest = 20 * time.Millisecond
	// A worker may be starved once lateTimers tests in a row have each ended over veryLate late.
	// A single pause, however long, makes only one of them late.
	veryLate   = 100 * time.Millisecond
	lateTimers = 4
	// A worker is punctual if it has ended a test within punctualFor, and none of those was over slightlyLate late.
	slightlyLate = 40 * time.Millisecond
	punctualFor  = 5 * time.Second

	// punctualByte is where the answer to a self-test says so.
	punctualByte = onion.Positions + 1
)

// timers is what a worker knows of its own timers. It is safe for concurrent use.
type timers struct {
	pinged chan struct{} // asks for a test

	mu       sync.Mutex
	testedAt time.Time
	lateAt   time.Time
}

func (t *timers) note(late time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.testedAt = time.Now()
	if late > slightlyLate {
		t.lateAt = t.testedAt
	}
}

func (t *timers) punctual() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Since(t.testedAt) < punctualFor && time.Since(t.lateAt) > punctualFor
}

// Starved reports whether this worker gets too little processor time, while most others get enough.
func (w *Worker) Starved() bool { return w.starved.Load() }

// testTimers runs until ctx ends. It tests while this worker is pinged, or is starved. A worker stays
// starved until it is punctual again, or the others no longer are.
func (w *Worker) testTimers(ctx context.Context) {
	for ctx.Err() == nil {
		wasStarved := w.starved.Load()
		if !wasStarved {
			select {
			case <-w.timers.pinged:
			case <-ctx.Done():
				return
			}
		}

		late := w.timersAreVeryLate(ctx) || (wasStarved && !w.timers.punctual())
		starved := late && w.othersArePunctual(ctx)
		w.starved.Store(starved)
		if starved && !wasStarved {
			w.Log.Warn("this worker gets too little processor time, so its backup workers will do its work; check its machine's load and memory")
		}
		sleep.For(ctx, selfTestInterval)
	}
}

// timersAreVeryLate stops at the first timer that is not.
func (w *Worker) timersAreVeryLate(ctx context.Context) bool {
	for range lateTimers {
		due := time.Now().Add(timerTest)
		w.Sleep(ctx, timerTest)
		late := time.Since(due)
		w.timers.note(late)
		if late <= veryLate {
			return false
		}
	}
	return true
}

// othersArePunctual reports whether over half of the workers that it asks are. The question makes
// them test their timers too.
func (w *Worker) othersArePunctual(ctx context.Context) bool {
	others := slices.Clone(w.Net.Current().Serving(w.Self.Position, netconf.Worker))
	others = slices.DeleteFunc(others, func(id netconf.ID) bool { return id == w.Self })
	others = others[:min(len(others), selfTestPeers)]

	ctx, cancel := context.WithTimeout(ctx, linkTestTimeout)
	defer cancel()
	answers, _ := w.Client.BroadcastAll(ctx, api.SelfTest.Call(api.None{}, nil).Each(others))

	punctual := 0
	for _, answer := range answers {
		if len(answer) > punctualByte && answer[punctualByte] == 1 {
			punctual++
		}
	}
	return 2*punctual > len(others)
}
