package client

import (
	"slices"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// stall has round 2 abort after 100 periods. No keys are announced meanwhile.
func stall(w *gw.World) {
	ends := w.Net.Deadline(102)
	w.Takes = func(round uint64) (time.Duration, bool) {
		if round < 102 {
			return ends.Sub(w.Net.Deadline(round)), true
		}
		return gw.Latency, false
	}
	w.Announced = func(round uint64) bool { return round <= 2 || !time.Now().Before(ends) }
}

// Promise: a line does not call a round expired because a stall is long.
func TestALineWaitsOutAStall(t *testing.T) {
	effort.SkipUnlessFull(t)
	onBothTransports(t, testALineWaitsOutAStall)
}

func testALineWaitsOutAStall(t *testing.T, datagrams bool) {
	for name, restarts := range map[string][]uint64{"running": nil, "restarted": {2, 10, 60}} {
		t.Run(name, func(t *testing.T) {
			var wires [2][]write
			for i, compose := range []func(uint64) *Message{nil, says("hello", true)} {
				bubble.Test(t, func(t *testing.T) {
					w := gw.New(t, 1)
					stall(w)
					u := newUser(t, w, compose)
					u.datagrams = datagrams
					for _, round := range restarts {
						u.must(u.run(round, 1))
					}
					u.must(u.run(104, 5))

					if first := u.results[0]; first.Round != 2 || first.Outcome != Aborted {
						t.Errorf("the first result is %v for round %d", first.Outcome, first.Round)
					}
					if last := u.results[len(u.results)-1]; last.Round != 104 || last.Outcome == Missed {
						t.Errorf("the last result is %v for round %d", last.Outcome, last.Round)
					}
					wires[i] = u.wire
				})
			}

			if !slices.Equal(wires[0], wires[1]) {
				t.Errorf("an idle line sent %v, and a talking one %v", wires[0], wires[1])
			}
		})
	}
}

// A gateway that serves later rounds cannot hold their results back for long, if the program resends.
// TestAWithheldOutcomeExpiresAfterADay is for other programs.
func TestAWithheldOutcomeExpires(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		w.Takes = func(round uint64) (time.Duration, bool) {
			if round == 2 {
				return 1000 * gw.Period, false
			}
			return gw.Latency, false
		}
		u := newUser(t, w, nil)
		u.resends = true
		u.must(u.run(40, 5))
		u.want(2, append([]Outcome{Expired}, slices.Repeat([]Outcome{Idle}, 38)...)...)
	})
}

// Rounds that abort do not bring a reply nearer to its expiry, so they do not make a line give up on it.
func TestALineWaitsForAReplyWhileLaterRoundsAbort(t *testing.T) {
	const last = 2 + Backlog + 10
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		w.Takes = func(round uint64) (time.Duration, bool) {
			if round == 2 {
				return w.Net.Deadline(last).Sub(w.Net.Deadline(2)), false
			}
			return gw.Latency, true
		}
		u := newUser(t, w, nil)
		u.must(u.run(last, 10))
		if first := u.results[0]; first.Round != 2 || first.Outcome != Idle {
			t.Errorf("the first result is %v for round %d", first.Outcome, first.Round)
		}
	})
}

// Nor do rounds that commit without the line's onion. They may have had none at all, as when the
// gateways cannot reach the workers.
func TestALineWaitsForAReplyWhileLaterRoundsAreEmpty(t *testing.T) {
	effort.SkipUnlessFull(t)
	const last = 2 + Backlog + 10
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		w.Takes = func(round uint64) (time.Duration, bool) {
			if round == 2 {
				return w.Net.Deadline(last).Sub(w.Net.Deadline(2)), false
			}
			return gw.Latency, false
		}
		w.Script = func(c *gw.Conn) bool { return c.Kind == wire.Upload && c.Round > 2 }
		u := newUser(t, w, nil)
		u.must(u.run(last, 10))
		if first := u.results[0]; first.Round != 2 || first.Outcome != Idle {
			t.Errorf("the first result is %v for round %d", first.Outcome, first.Round)
		}
		if !slices.ContainsFunc(u.results, func(r Result) bool { return r.Outcome == NotIncluded }) {
			t.Errorf("no round lacked the line's onion, so this tests nothing: %v", u.results)
		}
	})
}

// A line that restarts long after its last round must ask how that round ended. It has no need to
// say which onion was its own, unless the answer shows that the round's replies are still kept.
func TestAnOnionFromLongAgoIsNotNamed(t *testing.T) {
	for status, want := range map[wire.Status]Outcome{wire.Aborted: Aborted, wire.Expired: Expired} {
		bubble.Test(t, func(t *testing.T) {
			w := gw.New(t, 1)
			w.Script = func(c *gw.Conn) bool {
				ok := c.Kind == wire.Claim && time.Now().After(w.Net.Deadline(3)) // the first run claims as any does
				if ok {
					c.Tell(status)
				}
				return ok
			}
			u := newUser(t, w, nil)
			u.must(u.run(2, 1))
			time.Sleep(100 * gw.Period)
			u.must(u.run(102, 5))

			u.want(2, want)
			for _, e := range w.Claims() {
				if e.At.After(w.Net.Deadline(3)) && e.Request != (wire.Request{Kind: wire.Claim, Round: 2}) {
					t.Errorf("%+v links the new connection to the old", e.Request)
				}
			}
		})
	}
}

// A line restarts after a long stall, and the replies of its last round are still kept.
func TestAnOnionFromLongAgoIsNamedIfItsReplyIsKept(t *testing.T) {
	onBothTransports(t, func(t *testing.T, datagrams bool) {
		bubble.Test(t, func(t *testing.T) {
			w := gw.New(t, 2)
			u := newUser(t, w, nil)
			u.datagrams = datagrams
			u.must(u.run(2, 1))
			time.Sleep(100 * gw.Period)
			u.must(u.run(102, 10))
			u.want(2, Idle)

			claims := slices.DeleteFunc(w.Claims(), func(e gw.Event) bool { return e.At.Before(w.Net.Deadline(3)) })
			if len(claims) != 3 || claims[0].Request != (wire.Request{Kind: wire.Claim, Round: 2}) || claims[1].Request != claims[0].Request {
				t.Errorf("it did not first ask both gateways whether the replies are kept: %+v", claims)
			}
		})
	})
}
