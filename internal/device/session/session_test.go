package session_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A scenario is one session, which starts at gateway 0 of 3.
type scenario struct {
	*testing.T
	*gw.World
	c         *session.Session
	datagrams bool
}

func newSession(w *gw.World, n *netconf.Network, gateway int, datagrams bool) *session.Session {
	cfg := session.Config{Net: n, Dial: session.TLS(n, w.Dial), Gateway: gateway}
	if datagrams {
		cfg.Listen = w.Listen
	}
	return session.New(cfg)
}

func playOn(t *testing.T, name string, datagrams bool, f func(*scenario)) {
	t.Run(name, func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			w := gw.New(t, 3)
			f(&scenario{t, w, newSession(w, w.Net, 0, datagrams), datagrams})
		})
	})
}

// play runs a scenario over TLS only.
func play(t *testing.T, name string, f func(*scenario)) { playOn(t, name, false, f) }

func playDatagrams(t *testing.T, name string, f func(*scenario)) { playOn(t, name, true, f) }

func playBoth(t *testing.T, name string, f func(*scenario)) {
	play(t, name+" over TLS", f)
	playDatagrams(t, name+" by datagram", f)
}

func (s *scenario) start() { go s.c.Run(s.Context()) }

// at sleeps until some seconds from round 1's deadline.
func (s *scenario) at(seconds float64) {
	time.Sleep(time.Until(s.Net.Deadline(1).Add(time.Duration(seconds * float64(time.Second)))))
	synctest.Wait()
}

func (s *scenario) after(seconds float64, f func()) {
	time.AfterFunc(time.Until(s.Net.Deadline(1).Add(time.Duration(seconds*float64(time.Second)))), f)
}

var anOnion = onion.Onion{1, 2, 3}

// deliver starts the session, and uploads for round 1 at the time given.
func (s *scenario) deliver(seconds float64) (wire.Outcome, error) {
	s.start()
	s.at(seconds)
	return s.c.Deliver(s.Context(), 1, &anOnion)
}

func (s *scenario) wantOutcome(seconds float64, want wire.Status, within time.Duration) {
	s.Helper()
	out, err := s.deliver(seconds)
	if took := time.Since(s.Net.Deadline(1)); err != nil || out.Status != want || out.Round != 1 || took > within {
		s.Fatalf("got %v, %v after %v; want %v within %v", out.Status, err, took, want, within)
	}
}

func (s *scenario) wantRefusal(seconds float64, want wire.Reason) {
	s.Helper()
	_, err := s.deliver(seconds)
	if r, ok := errors.AsType[*session.RefusedError](err); !ok || r.Reason != want {
		s.Fatalf("got %v, want a refusal: %v", err, want)
	}
}

// claims lists the claims that a fault or a slow round has caused. It leaves out those that every
// round has, and checks their number: one hedged claim, or one check that a TLS gateway is alive.
func (s *scenario) claims() []gw.Event {
	s.Helper()
	dials := s.Dials()
	routine := map[uint64]int{}
	return slices.DeleteFunc(gw.Seen[wire.Claim](s.World), func(e gw.Event) bool {
		round := e.Frame.(wire.Claim).Round
		since := e.At.Sub(s.Net.Deadline(round))
		followsDial := slices.ContainsFunc(dials, func(d gw.Event) bool { return d.At.Equal(e.At) })
		liveness := !e.Datagram && !followsDial && since >= gw.AskAfter/8 && since <= gw.Period/10
		if !e.Hedged && !liveness {
			return false
		}
		routine[round]++
		if routine[round] > 1 {
			s.Errorf("round %d had %d routine claims", round, routine[round])
		}
		return true
	})
}

func (s *scenario) wantSeen(dials, uploads, claims int) {
	s.Helper()
	got := [...]int{len(s.Dials()), len(gw.Seen[wire.Upload](s.World)), len(s.claims())}
	if want := [...]int{dials, uploads, claims}; got != want {
		s.Errorf("dials, uploads and claims: got %v, want %v", got, want)
	}
	for _, e := range gw.Seen[wire.Upload](s.World) {
		if e.Frame.(wire.Upload).Onion != anOnion {
			s.Error("an upload had other bytes")
		}
	}
}

// wantSeenAtMost is wantSeen with an upper limit on the claims.
func (s *scenario) wantSeenAtMost(dials, uploads, claims int) {
	s.Helper()
	s.wantSeen(dials, uploads, min(claims, len(s.claims())))
}

// onUpload scripts gateway 0's handling of uploads.
func (s *scenario) onUpload(f func(*gw.Conn, wire.Upload)) {
	s.Script = func(c *gw.Conn, fr wire.Frame) bool {
		u, ok := fr.(wire.Upload)
		if ok = ok && c.Gateway == 0; ok {
			f(c, u)
		}
		return ok
	}
}

func TestAnOutcomeThroughFaults(t *testing.T) {
	playBoth(t, "fault-free", func(s *scenario) {
		s.wantOutcome(-10, wire.Replied, gw.Latency)
		s.wantSeen(1, 1, 0)
	})
	play(t, "killed after the receipt", func(s *scenario) {
		s.after(-8, func() { s.Set(0, gw.Down) })
		s.wantOutcome(-10, wire.Replied, gw.Latency)
		s.wantSeen(2, 1, 1)
		if got := gw.Seen[wire.Claim](s.World)[0].Frame; got != (wire.Claim{Round: 1, ID: anOnion.ID()}) {
			s.Errorf("claimed %v", got)
		}
	})
	play(t, "killed before the receipt", func(s *scenario) {
		s.onUpload(func(c *gw.Conn, _ wire.Upload) { c.Close() })
		s.wantOutcome(-10, wire.Replied, gw.Latency)
		s.wantSeen(2, 2, 0)
	})
	play(t, "paused before the latest upload", func(s *scenario) {
		s.after(-20, func() { s.Set(0, gw.Paused) })
		s.wantOutcome(-4.5, wire.Replied, gw.Latency)
	})
	play(t, "paused, with three seconds left", func(s *scenario) {
		s.after(-20, func() { s.Set(0, gw.Paused) })
		s.wantOutcome(-3, wire.Replied, gw.Latency)
	})
	play(t, "paused after the receipt", func(s *scenario) {
		s.after(-1, func() { s.Set(0, gw.Paused) })
		s.wantOutcome(-10, wire.Replied, 10*time.Second)
		s.wantSeen(2, 1, 1)
	})
	for range 10 { // the second gateway is picked at random
		play(t, "two paused", func(s *scenario) {
			s.after(-1, func() { s.Set(0, gw.Paused); s.Set(1, gw.Paused) })
			s.wantOutcome(-10, wire.Replied, 15*time.Second)
		})
	}
	play(t, "paused after a waiting frame", func(s *scenario) {
		s.Takes = func(uint64) (time.Duration, bool) { return 10 * time.Second, false }
		s.after(7, func() { s.Set(0, gw.Paused) })
		s.wantOutcome(-10, wire.Replied, 13*time.Second)
	})
	play(t, "passed on but unconfirmed, just before the deadline", func(s *scenario) {
		s.onUpload(func(c *gw.Conn, u wire.Upload) { s.Take(u); c.Owe(1, u.Onion.ID()) })
		s.wantOutcome(-1, wire.Replied, gw.Latency)
		s.wantSeen(1, 1, 0)
	})
	play(t, "lost just before the deadline", func(s *scenario) {
		s.onUpload(func(c *gw.Conn, _ wire.Upload) { c.Close() })
		s.wantOutcome(-0.1, wire.NotIncluded, gw.Latency+gw.Period/30+gw.Period/75) // a second gateway must confirm it
		s.wantSeen(3, 1, 2)
	})
	play(t, "closed", func(s *scenario) {
		s.onUpload(func(c *gw.Conn, _ wire.Upload) { c.Send(wire.Refused{Round: 1, Reason: wire.Closed}) })
		s.wantOutcome(-10, wire.Replied, gw.Latency)
		s.wantSeen(2, 2, 0)
	})
	play(t, "cut off", func(s *scenario) {
		s.onUpload(func(c *gw.Conn, u wire.Upload) {
			s.Take(u)
			c.Send(wire.Accepted{Round: 1})
			s.after(6, func() { c.Send(wire.Waiting{Round: 1, State: wire.CutOff}) })
		})
		s.wantOutcome(-10, wire.Replied, 7*time.Second)
	})
	play(t, "dropped from outside", func(s *scenario) {
		s.after(1, s.c.Drop)
		s.wantOutcome(-10, wire.Replied, gw.Latency)
		s.wantSeen(2, 1, 1)
	})
	playBoth(t, "all down for five rounds", func(s *scenario) {
		for g := range 3 {
			s.after(-1, func() { s.Set(g, gw.Down) })
			s.after(150, func() { s.Set(g, gw.Up) })
		}
		s.wantOutcome(-10, wire.Replied, 150*time.Second+gw.Period/2)
	})
}

func TestASlowRoundMakesNobodyReconnect(t *testing.T) {
	for range 30 { // the times of the claims are random
		playBoth(t, "slow", func(s *scenario) {
			s.Takes = func(uint64) (time.Duration, bool) { return 25 * time.Second, true }
			s.after(7, func() {
				if got := s.c.Status().State; got != session.Slow {
					s.Errorf("state %v", got)
				}
			})
			s.wantOutcome(-10, wire.Aborted, 25*time.Second)
			s.wantSeenAtMost(1, 1, 5)
			if got := s.c.Status().State; got != session.Connected {
				s.Errorf("state %v", got)
			}
		})
	}
	playBoth(t, "several rounds outstanding", func(s *scenario) {
		s.Takes = func(r uint64) (time.Duration, bool) { return time.Duration(4-r) * gw.Period, false }
		s.start()
		var wg sync.WaitGroup
		for r := uint64(1); r <= 3; r++ {
			s.at(float64(r)*30 - 40)
			wg.Go(func() {
				if out, err := s.c.Deliver(s.Context(), r, &anOnion); err != nil || out.Round != r {
					s.Errorf("round %d: got round %d, %v", r, out.Round, err)
				}
			})
		}
		synctest.Wait()
		if _, err := s.c.Deliver(s.Context(), 3, &onion.Onion{9}); err == nil {
			s.Error("a second onion was taken for round 3")
		}
		wg.Wait()
		s.wantSeenAtMost(1, 3, 20) // at most 7 claims a period, however many rounds
	})
}

func TestARefusalIsFinalOnlyForAnOnionSentNowhereElse(t *testing.T) {
	play(t, "late", func(s *scenario) {
		s.wantRefusal(0.1, wire.Late)
		if s.wantSeen(1, 1, 0); s.c.Status().ClockWrong {
			s.Error("a slightly late upload was blamed on the clock")
		}
	})
	play(t, "late by a wrong clock", func(s *scenario) {
		s.onUpload(func(c *gw.Conn, _ wire.Upload) { c.Send(wire.Refused{Round: 1, Reason: wire.Late, Open: 2}) })
		if s.wantRefusal(-10, wire.Late); !s.c.Status().ClockWrong {
			s.Error("the clock was not suspected")
		}
	})
	play(t, "late, and read long after", func(s *scenario) {
		s.onUpload(func(c *gw.Conn, _ wire.Upload) { c.Send(wire.Refused{Round: 1, Reason: wire.Late, Open: 0}) })
		if s.wantRefusal(-10, wire.Late); s.c.Status().ClockWrong {
			s.Error("an old refusal was blamed on the clock")
		}
	})
	play(t, "closed, with no time for another", func(s *scenario) {
		s.onUpload(func(c *gw.Conn, _ wire.Upload) { c.Send(wire.Refused{Round: 1, Reason: wire.Closed}) })
		s.wantRefusal(-0.1, wire.Closed)
	})
	play(t, "late at the second gateway", func(s *scenario) {
		s.Script = func(c *gw.Conn, f wire.Frame) bool {
			u, ok := f.(wire.Upload)
			if ok && c.Gateway == 0 {
				s.Take(u)
				c.Close()
			} else if ok {
				c.Send(wire.Refused{Round: 1, Reason: wire.Late, Open: 2})
			}
			return ok
		}
		s.wantOutcome(-2, wire.Replied, gw.Latency)
		s.wantSeen(2, 2, 0)
	})
	play(t, "offline", func(s *scenario) {
		for g := range 3 {
			s.Set(g, gw.Down)
		}
		if _, err := s.deliver(-10); err != session.ErrMissed || s.c.Status().State != session.Offline {
			s.Errorf("got %v, %v", err, s.c.Status())
		}
		if _, err := s.c.Route(s.Context(), 2); err != session.ErrMissed {
			s.Errorf("got %v", err)
		}
	})
}

func TestNoTightLoop(t *testing.T) {
	effort.SkipUnlessFull(t)
	answers := map[string]func(*gw.Conn){
		"closed":  func(c *gw.Conn) { c.Send(wire.Refused{Round: 1, Reason: wire.Closed}) },
		"cut off": func(c *gw.Conn) { c.Send(wire.Waiting{Round: 1, State: wire.CutOff}) },
		"hang up": func(c *gw.Conn) { c.Close() },
		"silence": func(*gw.Conn) {},
	}
	// The pauses are random. One run makes up to 43 dials on average, with a standard
	// deviation of 2.1, so a limit on one run must be loose or fail by chance. A limit on
	// the mean can be tight: it is over seven of the mean's standard deviations away.
	const runs, meanLimit = 20, 46
	for name, answer := range answers {
		total := 0
		for range runs {
			play(t, name, func(s *scenario) {
				s.Script = func(c *gw.Conn, f wire.Frame) bool {
					_, poll := f.(wire.Poll)
					if !poll {
						answer(c)
					}
					return !poll
				}
				s.start()
				s.at(-10)
				ctx, cancel := context.WithTimeout(s.Context(), 10*gw.Period)
				defer cancel()
				if _, err := s.c.Deliver(ctx, 1, &anOnion); err != context.DeadlineExceeded {
					s.Errorf("got %v", err)
				}

				total += len(s.Dials())
				if n := len(s.Dials()); n < 10 {
					s.Errorf("%d dials in ten rounds", n)
				}
			})
		}
		if total > runs*meanLimit {
			t.Errorf("%s: %.1f dials in ten rounds on average", name, float64(total)/runs)
		}
	}
}

func TestAHostileGatewayIsLeft(t *testing.T) {
	greetings := map[string]func(*scenario) []wire.Frame{
		"forged keys": func(s *scenario) []wire.Frame {
			a := s.Announce(2)
			a.Keys.Offers[1].Shards++
			return []wire.Frame{a}
		},
		"flood": func(s *scenario) []wire.Frame {
			return slices.Repeat([]wire.Frame{s.Announce(900)}, 2*session.MaxFrames)
		},
		"a client's type": func(*scenario) []wire.Frame { return []wire.Frame{wire.Upload{}} },
		"unknown status":  func(*scenario) []wire.Frame { return []wire.Frame{wire.Outcome{Round: 1, Status: 99}} },
		"nothing":         func(*scenario) []wire.Frame { return nil },
	}
	for name, greeting := range greetings {
		play(t, name, func(s *scenario) {
			s.Greet = func(c *gw.Conn) bool {
				if c.Gateway == 0 {
					c.Send(greeting(s)...)
				}
				return c.Gateway == 0
			}
			s.Script = func(c *gw.Conn, _ wire.Frame) bool { return c.Gateway == 0 }
			s.start()
			if route, err := s.c.Route(s.Context(), 2); err != nil || route.Round() != 2 || s.c.Status().Gateway == 0 {
				s.Errorf("got %v at %+v", err, s.c.Status())
			}
		})
	}
	play(t, "answers, but announces nothing", func(s *scenario) {
		s.Greet = func(c *gw.Conn) bool { return c.Gateway == 0 }
		s.Script = func(c *gw.Conn, _ wire.Frame) bool {
			if c.Gateway == 0 {
				c.Send(wire.Waiting{Round: 1, State: wire.Slow})
			}
			return c.Gateway == 0
		}
		s.start()
		for round := uint64(1); round <= 5; round++ {
			s.c.Route(s.Context(), round)
		}
		if _, err := s.c.Route(s.Context(), 6); err != nil {
			s.Errorf("got %v at %+v", err, s.c.Status())
		}
	})
	play(t, "outcomes nobody asked for", func(s *scenario) {
		s.Greet = func(c *gw.Conn) bool { c.Send(wire.Outcome{Round: 1, Status: wire.Aborted}); return false }
		s.wantOutcome(-10, wire.Replied, gw.Latency)
	})
	play(t, "another gateway's certificate", func(s *scenario) {
		dial := session.TLS(s.Net, func(ctx context.Context, _, _ string) (net.Conn, error) {
			return s.Dial(ctx, "tcp", s.Net.Newest().Positions[0].Gateways[1].Address)
		})
		ctx, cancel := context.WithTimeout(s.Context(), time.Second)
		defer cancel()
		if _, err := dial(ctx, 0); err == nil {
			s.Error("gateway 1 passed as gateway 0")
		}
	})
}

func TestAnIdleSessionStaysInTouch(t *testing.T) {
	playBoth(t, "idle", func(s *scenario) {
		s.start()
		s.at(600)
		s.wantSeen(1, 0, 0)
		polls := len(gw.Seen[wire.Poll](s.World))
		if got := s.c.Status(); got.State != session.Connected || got.Datagrams != s.datagrams || polls > 12 {
			s.Errorf("status %+v after %d polls", got, polls)
		}
	})
}

// Promise: a paused or dead gateway costs a datagram client nothing, and a TLS client under 3 s.
func TestAGatewayFailsAfterTheDeadline(t *testing.T) {
	for name, mode := range map[string]gw.Mode{"paused": gw.Paused, "killed": gw.Down} {
		for tenths := 1; tenths < 40; tenths += 2 {
			playBoth(t, name, func(s *scenario) {
				s.after(float64(tenths)/10, func() { s.Set(0, mode) })
				within := gw.Latency
				if !s.datagrams {
					within += 3 * time.Second
				}
				s.wantOutcome(-10, wire.Replied, within)
			})
		}
	}
}

// If TLS clients stayed where a failure sent them, restarting the gateways in turn would gather
// them all on a few, whose own restarts would then be storms.
func TestATLSClientGoesBackToItsGateway(t *testing.T) {
	play(t, "down for one round", func(s *scenario) {
		s.after(1, func() { s.Set(0, gw.Down) })
		s.after(20, func() { s.Set(0, gw.Up) })
		s.start()
		everyRound(s.T, s.Net, s.c, 1, 4)
		if got := s.c.Status().Gateway; got != 0 {
			s.Errorf("it is at gateway %d", got)
		}
		everyRound(s.T, s.Net, s.c, 5, 40)
		s.wantDials(3)
	})
	for name, mode := range map[string]gw.Mode{"down": gw.Down, "paused": gw.Paused} {
		play(t, name+" for good", func(s *scenario) {
			s.after(1, func() { s.Set(0, mode) })
			s.start()
			everyRound(s.T, s.Net, s.c, 1, 100)
			if got := len(s.Dials()); got > 2+2*6 { // it tries after 1, 2, 4 and more periods
				s.Errorf("%d dials", got)
			}
		})
	}
}

// overload makes the gateways answer every Upload and Claim late.
func (s *scenario) overload(uploadDelay, claimDelay time.Duration) {
	s.Script = func(c *gw.Conn, f wire.Frame) bool {
		switch f := f.(type) {
		case wire.Upload:
			s.Take(f)
			time.AfterFunc(uploadDelay, func() { c.Accept(f.Round); c.Owe(f.Round, f.Onion.ID()) })
		case wire.Claim:
			time.AfterFunc(claimDelay, func() { c.Send(wire.Waiting{Round: f.Round, State: wire.Slow}) })
		default:
			return false
		}
		return true
	}
}

// hangRedials replaces the session with one whose dials all hang but the first, as they do in a
// storm. It returns the count of those that hung.
func (s *scenario) hangRedials() *atomic.Int32 {
	var hung atomic.Int32
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		if len(s.Dials()) == 0 {
			return s.Dial(ctx, network, address)
		}
		hung.Add(1)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	s.c = session.New(session.Config{Net: s.Net, Dial: session.TLS(s.Net, dial), Seed: 1})
	return &hung
}

// Promise: every accepted onion gets its outcome. A client that ended its connection after a
// miss had to win a handshake against all the newcomers before it could claim.
func TestABusyGatewayIsKeptWhileNoHandshakeSucceeds(t *testing.T) {
	const rounds = 20
	for name, delays := range map[string][2]time.Duration{
		"late claims":  {0, 2500 * time.Millisecond},
		"late uploads": {4 * time.Second, 0},
		"all late":     {7 * time.Second, 7 * time.Second},
	} {
		play(t, name, func(s *scenario) {
			s.Takes = func(uint64) (time.Duration, bool) { return 12 * time.Second, false }
			s.overload(delays[0], delays[1])
			hung := s.hangRedials()
			s.start()
			for round := uint64(1); round <= rounds; round++ {
				s.at(float64(round)*30 - 40)
				ctx, cancel := context.WithDeadline(s.Context(), s.Net.Deadline(round).Add(13*time.Second))
				out, err := s.c.Deliver(ctx, round, &anOnion)
				cancel()
				if err != nil || out.Status != wire.Replied {
					s.Fatalf("round %d: got %v, %v", round, out.Status, err)
				}
			}

			// The client must not feed the storm.
			s.Logf("%d handshakes begun in %d rounds", hung.Load(), rounds)
			if hung.Load() > rounds {
				s.Error("that is too many")
			}
		})
	}
}

func TestAHandoverLeavesNoConnectionBehind(t *testing.T) {
	wantOnly := func(s *scenario, gateway func(int) bool) {
		s.Helper()
		s.at(10)
		got := s.c.Status()
		if got.State != session.Connected || !gateway(got.Gateway) || s.Connections() != 1 {
			s.Errorf("status %+v with %d connections", got, s.Connections())
		}
	}
	ignoreClaims := func(c *gw.Conn, f wire.Frame) bool {
		_, claim := f.(wire.Claim)
		return claim && c.Gateway == 0
	}

	play(t, "the new gateway greets first", func(s *scenario) {
		s.after(-1, func() { s.Set(0, gw.Paused) })
		s.wantOutcome(-10, wire.Replied, gw.Latency+3*time.Second)
		wantOnly(s, func(g int) bool { return g != 0 })
	})
	play(t, "the old gateway answers first", func(s *scenario) {
		s.Takes = func(uint64) (time.Duration, bool) { return 5 * time.Second, false }
		s.Script = ignoreClaims
		s.hangRedials()
		s.wantOutcome(-10, wire.Replied, 5*time.Second)
		wantOnly(s, func(g int) bool { return g == 0 })
	})
	neither := func(s *scenario, ctx context.Context) {
		s.after(-1, func() { s.Set(0, gw.Paused) })
		s.hangRedials()
		s.after(-10, func() { s.c.Deliver(ctx, 1, &anOnion) })
		s.start()
		s.at(10)
		if got := s.c.Status(); got.State != session.Offline || s.Connections() != 1 {
			s.Errorf("status %+v with %d connections", got, s.Connections())
		}
	}
	play(t, "neither does, and no outcome is wanted any more", func(s *scenario) {
		ctx, cancel := context.WithCancel(s.Context())
		neither(s, ctx)
		cancel()
		s.at(130)
		if s.Connections() != 0 {
			s.Error("a silent connection was kept for over four periods")
		}
	})
	play(t, "neither does, and an outcome is owed", func(s *scenario) {
		neither(s, s.Context())
		s.at(130 + 44*30)
		if s.Connections() != 0 {
			s.Error("a silent connection was kept for over 48 periods")
		}
	})
}
