package sim

import (
	"context"
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// withShortPeriod runs a network in which the last punctual upload has only 0.9 s to be accepted.
func withShortPeriod(t *testing.T, workers int, test func(*testing.T, *world)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, period: 6 * time.Second, machines: [3]int{workers, 2, 2}, shards: [3]int{1, 2, 2}})
		test(t, w)
		cancel()
		w.running.Wait()
		time.Sleep(period)
	})
}

// starve lets a worker of position 1 run for only 2 ms at a time, from a given moment on.
// Worker 0 is the head of the shard's first log, and worker 1 is its tail.
func (w *world) starve(worker int, from time.Time, pause time.Duration) {
	n := w.nodes[netconf.ID{Position: 1, Role: netconf.Worker, Index: worker}]
	w.running.Go(func() {
		sleep.For(w.ctx, time.Until(from))
		for sleep.For(w.ctx, 2*time.Millisecond) {
			w.change(func() { n.paused++ })
			sleep.For(w.ctx, pause)
			w.change(func() { n.paused-- })
		}
	})
}

// unreplied has four clients upload in a round, as late as a punctual client does. It counts those that get no reply.
func (w *world) unreplied(round uint64) int { return w.unrepliedAt(round, w.net.Period*85/100) }

// unrepliedAt is unreplied for uploads at a given time in the round.
func (w *world) unrepliedAt(round uint64, at time.Duration) (count int) {
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	time.Sleep(time.Until(w.net.Opens(round)))

	outcomes := make(chan wire.Status, 4)
	for client := range cap(outcomes) {
		c := w.newSession(w.observed(session.Config{}, client), true)
		w.running.Go(func() { c.Run(ctx) })
		w.running.Go(func() {
			var core onion.Core
			rand.Read(core[:])
			o := w.wrap(c, nt.Must(c.Route(ctx, round)), &core, rand.Reader)
			w.do(func() { w.uploads[[2]int{int(round), client}] = &upload{parcel: o} })
			time.Sleep(time.Until(w.net.Opens(round).Add(at)))
			outcome, _ := o.deliver(ctx, c, round)
			outcomes <- outcome.Status
		})
	}
	for range cap(outcomes) {
		if <-outcomes != wire.Replied {
			count++
		}
	}
	return count
}

// starvedHasLog reports whether a round's intake record gives a log to that worker.
func (w *world) starvedHasLog(round uint64) (has bool) {
	w.do(func() {
		logs := nt.Must(record.Intake.Decode(w.value(1, round, string(record.Intake)))).Logs
		has = slices.ContainsFunc(logs, func(pair [2]record.IntakeReplica) bool { return pair[0].Worker == 1 || pair[1].Worker == 1 })
	})
	return has
}

func TestAStarvedWorkerGetsNoIntakeLog(t *testing.T) {
	effort.SkipUnlessFull(t)
	withShortPeriod(t, 4, func(t *testing.T, w *world) {
		w.starve(1, w.net.Opens(2), 300*time.Millisecond)
		if count := w.unreplied(5); count > 0 {
			t.Errorf("%d punctual uploads got no reply", count)
		}
		if w.starvedHasLog(5) {
			t.Error("the starved worker has an intake log")
		}
	})
}

// A slow log is better than none.
func TestAStarvedWorkerGetsIntakeLogsIfTooFewOthersCan(t *testing.T) {
	effort.SkipUnlessFull(t)
	for name, workers := range map[string]int{"there are two workers": 2, "the third has a full disk": 3} {
		t.Run(name, func(t *testing.T) {
			withShortPeriod(t, workers, func(t *testing.T, w *world) {
				if third := w.nodes[netconf.ID{Position: 1, Role: netconf.Worker, Index: 2}]; third != nil {
					w.change(func() { third.full++ })
				}
				w.starve(1, w.net.Opens(2), 150*time.Millisecond)
				time.Sleep(time.Until(w.net.Deadline(5)))
				if !w.starvedHasLog(5) {
					t.Error("the starved worker has no intake log")
				}
			})
		})
	}
}

// The round's logs are assigned before the fault begins. Whether an upload is late depends on how
// the pauses fall, so the test tries many lengths.
func TestAWorkerThatStarvesAfterItWasGivenLogsKeepsNoUploadOut(t *testing.T) {
	effort.SkipUnlessFull(t)
	for pause := 700 * time.Millisecond; pause <= 900*time.Millisecond; pause += 10 * time.Millisecond {
		withShortPeriod(t, 4, func(t *testing.T, w *world) {
			w.starve(1, w.net.Opens(3), pause)
			if lost := w.unreplied(3); lost > 0 {
				t.Errorf("with pauses of %v, %d punctual uploads got no reply", pause, lost)
			}
		})
	}
}

// With three workers, each is in two of the shard's three logs.
func TestAnyOfThreeWorkersMayStarveAfterItWasGivenLogs(t *testing.T) {
	effort.SkipUnlessFull(t)
	for worker := range 3 {
		for pause := 300 * time.Millisecond; pause <= 1100*time.Millisecond; pause += 160 * time.Millisecond {
			withShortPeriod(t, 3, func(t *testing.T, w *world) {
				w.starve(worker, w.net.Opens(3), pause)
				if lost := w.unreplied(3); lost > 0 {
					t.Errorf("with worker %d pausing for %v, %d punctual uploads got no reply", worker, pause, lost)
				}
			})
		}
	}
}
