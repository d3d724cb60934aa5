package client

import (
	"context"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// knownSlack is the audit's limit on a Claim that crosses its Outcome: 40 ms in a period of 2 s.
const knownSlack = gw.Period / 50

// knownLine makes a line that uploads 20.25 s into each round, from round 2 on.
func knownLine(t *testing.T, w *gw.World, cfg Config) *Line {
	cfg.Network = &Network{w.Net}
	cfg.Store = new(memoryStore)
	cfg.Rand = fixedTiming{}
	line, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	line.phase = 1 << 15
	return line
}

func knownRun(t *testing.T, line *Line, until time.Time) {
	ctx, cancel := context.WithDeadline(t.Context(), until)
	defer cancel()
	line.Run(ctx)
}

// knownLateClaims returns how long after its Outcome each late Claim reached a gateway.
func knownLateClaims(w *gw.World, outcomeAt func(round uint64) time.Time) (late []time.Duration) {
	for _, e := range w.Claims() {
		if at := outcomeAt(e.Round); !at.IsZero() && e.At.Sub(at) > knownSlack {
			late = append(late, e.At.Sub(at))
		}
	}
	return late
}

// A knownPreemptedConn takes the processor from a writer that has chosen what to send, and has not
// yet sent it. A session sets the write deadline just then.
type knownPreemptedConn struct {
	net.Conn
	preempt func()
}

func (c knownPreemptedConn) SetWriteDeadline(t time.Time) error {
	c.preempt()
	return c.Conn.SetWriteDeadline(t)
}

// knownCrossing has round 2's Outcome arrive just as the line begins to send its first Claim.
func knownCrossing(t *testing.T, compose func(uint64) *Message) (late []time.Duration) {
	const round = 2
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		w.Takes = func(uint64) (time.Duration, bool) { return gw.Period, false }
		var sendOutcome atomic.Pointer[func()]
		var outcomeAt atomic.Pointer[time.Time]
		var reported atomic.Bool
		w.Script = func(c *gw.Conn) bool {
			if c.Kind == wire.Upload && c.Round == round {
				w.Take(c.Request)
				c.Answer(wire.Accepted)
				sendOutcome.Store(new(sync.OnceFunc(func() {
					outcomeAt.Store(new(time.Now()))
					c.Send(w.Outcome(round, c.ID))
				})))
				return true
			}
			return false
		}
		preempt := func() {
			if time.Now().Before(w.Net.Deadline(round)) {
				return
			}
			(*sendOutcome.Load())()
			// No time passes. The other goroutines only get to run first.
			for k := 0; k < 1_000_000 && !reported.Load(); k++ {
				runtime.Gosched()
			}
		}

		knownRun(t, knownLine(t, w, Config{
			Compose: compose,
			Report:  func(Result) { reported.Store(true) },
			Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := w.Dial(ctx, network, address)
				return knownPreemptedConn{conn, preempt}, err
			},
		}), w.Net.Deadline(round).Add(10*time.Second))

		if !reported.Load() || outcomeAt.Load() == nil {
			t.Fatal("the Outcome did not cross a Claim")
		}
		late = knownLateClaims(w, func(uint64) time.Time { return *outcomeAt.Load() })
	})
	return late
}

// docs/protocol.md: a client claims "unless you have the Outcome by then". A Claim that crosses its
// Outcome must leave at once or not at all, and not a whole hold later.
func TestAClaimThatCrossesItsOutcomeIsNotSentAHoldLater(t *testing.T) {
	idle := knownCrossing(t, nil)
	talking := knownCrossing(t, says("hello", true))
	if !slices.Equal(idle, talking) {
		t.Errorf("late Claims show who talks: %v when idle, and %v when talking", idle, talking)
	}
	if len(idle)+len(talking) > 0 {
		t.Errorf("a Claim left %v after its Outcome when idle, and %v when talking", idle, talking)
	}
}

// The same without a race. Two rounds are outstanding. The first one's Outcome comes 100 ms before
// replies may be opened again after an upload, so its reply joins a hold that is 100 ms old.
// The second one's Outcome comes just after that hold's end, when the gate must be open too.
func TestNoClaimIsChosenWhileTheGateIsShut(t *testing.T) {
	effort.SkipUnlessFull(t)
	onBothTransports(t, func(t *testing.T, datagrams bool) {
		play := func(compose func(uint64) *Message) (late []time.Duration) {
			bubble.Test(t, func(t *testing.T) {
				const rounds = 60
				w := gw.New(t, 1)
				w.Takes = func(round uint64) (time.Duration, bool) {
					if round%2 == 0 {
						return gw.Period + 21650*time.Millisecond, false
					}
					return 23200 * time.Millisecond, false
				}
				line := knownLine(t, w, Config{Compose: compose, Dial: w.Dial, Listen: w.Listen, TLSOnly: !datagrams})
				knownRun(t, line, w.Net.Deadline(rounds))
				late = knownLateClaims(w, func(round uint64) time.Time {
					takes, _ := w.Takes(round)
					return w.Net.Deadline(round).Add(takes)
				})
			})
			return late
		}
		if idle, talking := play(nil), play(says("hello", true)); len(idle)+len(talking) > 0 {
			t.Errorf("Claims left %v after their Outcomes when idle, and %v when talking", idle, talking)
		}
	})
}
