package client

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// watchClock runs a line for ten rounds. It returns how many of them took its onion, and how
// often in the last five, of fifty times, the line called its clock wrong.
func watchClock(w *gw.World, fast time.Duration, phase uint16, datagrams bool) (taken int64, blamed int) {
	w.Takes = func(uint64) (time.Duration, bool) { return w.Net.Period / 10, false }
	n := gatewayFastClock(w, fast)
	time.Sleep(3 * w.Net.Period) // a slow clock must be past the genesis too

	var idle atomic.Int64
	line := nt.Must(New(Config{Network: n, Store: new(memoryStore), Dial: w.Dial, Listen: w.Listen, TLSOnly: !datagrams,
		Report: func(r Result) {
			if r.Outcome == Idle {
				idle.Add(1)
			}
		}}))
	line.phase = phase
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- line.Run(ctx) }()

	time.Sleep(5 * w.Net.Period)
	for range 50 {
		time.Sleep(w.Net.Period / 10)
		if line.Status().ClockWrong {
			blamed++
		}
	}
	cancel()
	<-done
	return idle.Load(), blamed
}

// Whatever the period, a clock that costs every round is reported without a break, and one that
// is within a tenth of a period never is.
func TestAClockThatCostsEveryRoundIsReportedAtAnyPeriod(t *testing.T) {
	periods := effort.Pick([]time.Duration{2 * time.Second}, []time.Duration{time.Second, 2 * time.Second, 3 * time.Second, gw.Period})
	percents := effort.Pick([]time.Duration{-70, -9, 9, 70}, []time.Duration{-140, -100, -70, -30, -9, 0, 9, 60, 70, 100, 140})
	onBothTransports(t, func(t *testing.T, datagrams bool) {
		for _, period := range periods {
			for _, percent := range percents {
				for _, phase := range []uint16{0, math.MaxUint16} {
					bubble.Test(t, func(t *testing.T) {
						time.Sleep(24 * time.Hour)
						taken, blamed := watchClock(gw.NewWithPeriod(t, 2, period), period*percent/100, phase, datagrams)
						what := fmt.Sprintf("period %v, clock off by %d%%, phase %d: %d rounds taken, blamed %d times of 50", period, percent, phase, taken, blamed)
						if right := percent.Abs() < 10; (right && (blamed > 0 || taken == 0)) || (taken == 0 && blamed < 50) {
							t.Error(what)
						}
					})
				}
			}
		}
	})
}

// Uploads are held up until the deadline. The clock is a little slow, but within its tolerance.
func TestAnUploadThatWasDelayedDoesNotBlameTheClock(t *testing.T) {
	onBothTransports(t, func(t *testing.T, datagrams bool) {
		bubble.Test(t, func(t *testing.T) {
			time.Sleep(24 * time.Hour)
			w := gw.NewWithPeriod(t, 2, 2*time.Second)
			w.Script = func(c *gw.Conn) bool {
				if c.Kind == wire.Upload {
					time.AfterFunc(time.Until(w.Net.Deadline(c.Round)), func() { c.SayOpen(c.Round + 1) })
				}
				return c.Kind == wire.Upload
			}
			if _, blamed := watchClock(w, -w.Net.Period*9/100, math.MaxUint16, datagrams); blamed > 0 {
				t.Errorf("the clock was blamed %d times of 50", blamed)
			}
			time.Sleep(w.Net.Period)
		})
	})
}
