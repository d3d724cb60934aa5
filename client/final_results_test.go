package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// gatewayFastClock returns the network as a machine sees it whose clock is fast by the given time.
func gatewayFastClock(w *gw.World, fast time.Duration) *Network {
	n := nt.Must(netconf.Parse(w.Net.Text()))
	d := gw.Describe(1, n.Genesis.Add(-fast))
	d.Period = n.Period
	shifted, _, err := nt.Fresh(d, time.Now())
	n.Genesis, n.Schedule = nt.Must(shifted, err).Genesis, shifted.Schedule
	return &Network{n}
}

// gatewayRunLine runs a user's line, over TLS, until a moment by the true clock.
func gatewayRunLine(u *user, n *Network, until time.Time) {
	gatewayRunLineUnless(u, n, until, new(atomic.Bool))
}

// gatewayRunLineUnless is the same, but the application gets no more results once dead is set.
func gatewayRunLineUnless(u *user, n *Network, until time.Time, dead *atomic.Bool) {
	line := nt.Must(New(Config{
		Network: n, Store: &u.store, Compose: u.compose, Dial: u.w.Dial,
		Report: func(r Result) {
			if !dead.Load() {
				u.results = append(u.results, r)
			}
		},
	}))
	line.phase = line.state.Phase
	ctx, cancel := context.WithDeadline(u.t.Context(), until)
	defer cancel()
	line.Run(ctx)
}

// gatewayFirstResults is what an application keeps if it follows Config.Report, and
// recognises a result that it has had before by its round.
func gatewayFirstResults(u *user) map[uint64]Outcome {
	kept := map[uint64]Outcome{}
	for _, r := range u.results {
		if _, seen := kept[r.Round]; !seen {
			kept[r.Round] = r.Outcome
		}
	}
	return kept
}

// A flooded gateway refuses the onion as full. The program crashes, and
// is restarted before the deadline. Either the onion stays out of the round, or the application must
// not have been told that no gateway took it.
func TestAnOnionThatWasReportedMissedStaysOutOfItsRound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 3)
		var refuse sync.Once
		alice := newUser(t, w, says("from Alice", true))
		bob := newUser(t, w, says("from Bob", false))
		bob.datagrams = true
		w.Script = func(c *gw.Conn) (refused bool) {
			if c.Kind == wire.Upload && !c.Datagram {
				refuse.Do(func() {
					refused = true
					c.Answer(wire.Full)
				})
			}
			return refused
		}

		var partner sync.WaitGroup
		partner.Go(func() { bob.must(bob.run(2, 10)) })
		alice.crash(2, -5)
		alice.must(alice.run(2, 10))
		partner.Wait()

		if told, partnerHas := gatewayFirstResults(alice)[2], gatewayFirstResults(bob)[2]; told == Missed && partnerHas == Delivered {
			t.Errorf("Alice was told %q for round 2, and Bob got her message in it; her results were %v", told, gatewayOutcomes(alice))
		}
	})
}

func gatewayOutcomes(u *user) (all [][2]any) {
	for _, r := range u.results {
		all = append(all, [2]any{r.Round, r.Outcome})
	}
	return all
}

// A machine's clock is five minutes fast for a while, and is then corrected. Each round must still
// get one result, so that an application which recognises results by their round loses no message.
func TestAClockThatWasFastGivesNoRoundTwoResults(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		time.Sleep(24 * time.Hour) // a genesis cannot be earlier than the fake clock's start
		w := gw.New(t, 3)
		alice := newUser(t, w, says("from Alice", true))
		bob := newUser(t, w, says("from Bob", false))

		var partner sync.WaitGroup
		partner.Go(func() { bob.must(bob.run(16, 10)) })
		gatewayRunLine(alice, gatewayFastClock(w, 5*time.Minute), w.Net.Deadline(4))
		gatewayRunLine(alice, &Network{w.Net}, w.Net.Deadline(16).Add(10*time.Second))
		partner.Wait()

		kept := gatewayFirstResults(alice)
		for _, r := range alice.results {
			if kept[r.Round] != r.Outcome {
				t.Errorf("round %d was reported as %q, and later as %q", r.Round, kept[r.Round], r.Outcome)
			}
		}
	})
}

// A line stops while it is owed a reply. It starts again at once, with a clock that is an hour fast, as
// after a change of operating system. Soon after, the clock is corrected. The network has kept the reply
// all along, so the line must report it.
func TestAFastClockDoesNotDiscardAReplyThatIsStillKept(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		time.Sleep(24 * time.Hour)
		w := gw.New(t, 3)
		alice := newUser(t, w, says("from Alice", true))
		bob := newUser(t, w, says("from Bob", false))

		var partner sync.WaitGroup
		partner.Go(func() { bob.must(bob.run(2, 10)) })
		gatewayRunLine(alice, &Network{w.Net}, w.Net.Deadline(2))
		gatewayRunLine(alice, gatewayFastClock(w, time.Hour), w.Net.Deadline(3))
		gatewayRunLine(alice, &Network{w.Net}, w.Net.Deadline(5))
		partner.Wait()

		if got := gatewayFirstResults(alice)[2]; got != Delivered {
			t.Errorf("round 2 was reported as %q, although its reply could be claimed for 24 more rounds", got)
		}
	})
}

// As in TestAClockThatWasFastGivesNoRoundTwoResults, but no gateway is in reach while the clock is fast.
func TestAClockThatWasFastOfflineGivesNoRoundTwoResults(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		time.Sleep(24 * time.Hour)
		w := gw.New(t, 1)
		alice := newUser(t, w, says("from Alice", true))

		w.Set(0, gw.Down)
		gatewayRunLine(alice, gatewayFastClock(w, 5*time.Minute), w.Net.Deadline(4))
		w.Set(0, gw.Up)
		gatewayRunLine(alice, &Network{w.Net}, w.Net.Deadline(16).Add(10*time.Second))

		kept := gatewayFirstResults(alice)
		for _, r := range alice.results {
			if kept[r.Round] != r.Outcome {
				t.Errorf("round %d was reported as %q, and later as %q", r.Round, kept[r.Round], r.Outcome)
			}
		}
	})
}

// The clock is right. The first run never reaches a gateway, and the second does so after a while.
func TestALineThatStartsOfflineReportsItsRoundsOnceKeysCome(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		u := newUser(t, w, nil)
		w.Set(0, gw.Down)
		u.must(u.run(3, -1)) // a line that has never sent skips the round in which it starts
		time.AfterFunc(time.Until(w.Net.Deadline(5)), func() { w.Set(0, gw.Up) })
		u.must(u.run(7, 5))
		u.want(2, Missed, Missed, Missed, Missed, Idle, Idle)
	})
}

// A line that has had keys reports an outage as it goes. Whatever its clock was in the outage, it
// must send no onion in a round that it has reported, and must soon send again.
func TestAClockThatJumpsAheadInAnOutageGivesNoRoundTwoResults(t *testing.T) {
	for _, fast := range []time.Duration{0, gw.Period, 2 * gw.Period, 5 * gw.Period} {
		bubble.Test(t, func(t *testing.T) {
			time.Sleep(24 * time.Hour)
			w := gw.New(t, 1)
			u := newUser(t, w, nil)
			gatewayRunLine(u, &Network{w.Net}, w.Net.Deadline(3).Add(5*time.Second))
			time.AfterFunc(time.Second, func() { w.Set(0, gw.Down) }) // after the greeting's keys
			gatewayRunLine(u, gatewayFastClock(w, fast), w.Net.Deadline(8).Add(-10*time.Second))
			w.Set(0, gw.Up)
			gatewayRunLine(u, &Network{w.Net}, w.Net.Deadline(14).Add(5*time.Second))

			if kept := gatewayFirstResults(u); len(kept) != len(u.results) || kept[13] != Idle {
				t.Errorf("with the clock %v fast, the results are %v", fast, gatewayOutcomes(u))
			}
		})
	}
}

// The same, but the run with the fast clock ends in a crash, and so does not save its state.
func TestACrashAfterAFastClockGivesNoRoundTwoResults(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		time.Sleep(24 * time.Hour)
		w := gw.New(t, 1)
		u := newUser(t, w, nil)
		gatewayRunLine(u, &Network{w.Net}, w.Net.Deadline(3).Add(5*time.Second))

		time.AfterFunc(time.Second, func() { w.Set(0, gw.Down) }) // after the greeting's keys
		crash := w.Net.Deadline(8).Add(-10 * time.Second)
		u.store.around = func(land func()) error {
			if time.Now().Before(crash) {
				land()
			}
			return nil
		}
		gatewayRunLine(u, gatewayFastClock(w, 2*gw.Period), crash)
		u.store.around = nil

		w.Set(0, gw.Up)
		gatewayRunLine(u, &Network{w.Net}, w.Net.Deadline(14).Add(5*time.Second))

		kept := gatewayFirstResults(u)
		for _, r := range u.results {
			if kept[r.Round] != r.Outcome {
				t.Errorf("round %d was reported as %q, and later as %q", r.Round, kept[r.Round], r.Outcome)
			}
		}
	})
}

// A clock that is a little fast still gets keys, so the line stores onions, which are refused as early.
// Whenever that run crashes, the next one, with the right clock, must not send an onion that was reported as left out.
func TestACrashNeverResumesAnOnionThatWasReportedLeftOut(t *testing.T) {
	step := effort.Pick(6*time.Second, time.Second)
	for _, fast := range []time.Duration{gw.Period, gw.Period * 5 / 4} {
		for after := time.Duration(0); after < gw.Period; after += step {
			bubble.Test(t, func(t *testing.T) {
				time.Sleep(24 * time.Hour)
				w := gw.New(t, 1)
				u := newUser(t, w, nil)
				crash := w.Net.Deadline(4).Add(after)
				var dead atomic.Bool // a program does not run on after the write that its crash has lost
				u.store.around = func(land func()) error {
					if time.Now().Before(crash) {
						land()
					} else {
						dead.Store(true)
					}
					return nil
				}
				gatewayRunLineUnless(u, gatewayFastClock(w, fast), crash, &dead)
				u.store.around = nil
				gatewayRunLine(u, &Network{w.Net}, w.Net.Deadline(9).Add(5*time.Second))

				kept := gatewayFirstResults(u)
				for _, r := range u.results {
					if kept[r.Round] != r.Outcome || kept[3] != NotIncluded || kept[9] != Idle {
						t.Fatalf("with the clock %v fast and a crash %v into a round, the results are %v", fast, after, gatewayOutcomes(u))
					}
				}
			})
		}
	}
}

// A missed round waits for the store, and must then still be reported at the beginning of a hold.
func TestAMissedRoundIsReportedInAHoldHoweverSlowTheDisk(t *testing.T) {
	for _, takes := range []time.Duration{0, time.Second, 2900 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			w := gw.New(t, 1)
			store := &memoryStore{around: func(land func()) error {
				time.Sleep(takes)
				land()
				return nil
			}}
			var line *Line
			var rounds []uint64
			line = nt.Must(New(Config{Network: &Network{w.Net}, Store: store, Dial: w.Dial, Report: func(r Result) {
				rounds = append(rounds, r.Round)
				if !line.holdJustBegun() {
					t.Errorf("with saves of %v, round %d was reported outside a hold", takes, r.Round)
				}
			}}))
			time.AfterFunc(time.Until(w.Net.Deadline(3).Add(5*time.Second)), func() { w.Set(0, gw.Down) })
			time.AfterFunc(time.Until(w.Net.Deadline(7)), func() { w.Set(0, gw.Up) })
			ctx, cancel := context.WithDeadline(t.Context(), w.Net.Deadline(10).Add(5*time.Second))
			defer cancel()
			line.Run(ctx)

			if want := []uint64{2, 3, 4, 5, 6, 7, 8, 9, 10}; !slices.Equal(rounds, want) {
				t.Errorf("with saves of %v, the rounds %v were reported", takes, rounds)
			}
		})
	}
}
