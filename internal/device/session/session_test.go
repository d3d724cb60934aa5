package session_test

import (
	"context"
	"flag"
	"hash/crc32"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/device/session/core"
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

var seeds = flag.Uint64("seeds", 0, "changes the timing of every session")

// seedOf makes a session's timing the same in every run, and different in each subtest.
func seedOf(name string) uint64 {
	return uint64(crc32.ChecksumIEEE([]byte(name))) + 1 + *seeds<<32
}

func newSession(name string, w *gw.World, n *netconf.Network, gateway int, datagrams bool) *session.Session {
	cfg := session.Config{Net: n, Dial: session.TLS(n, w.Dial), Files: fetch.Plain(n, w.Dial), Gateway: gateway, Seed: seedOf(name)}
	if datagrams {
		cfg.Listen = w.Listen
	}
	return session.New(cfg)
}

func playOn(t *testing.T, name string, datagrams bool, f func(*scenario)) {
	t.Run(name, func(t *testing.T) {
		bubble.Test(t, func(t *testing.T) {
			w := gw.New(t, 3)
			f(&scenario{t, w, newSession(t.Name(), w, w.Net, 0, datagrams), datagrams})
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

// anOnion opens at no position, so the gateways seal its reply under keys that are all zeros.
var anOnion = onion.Onion{1, 2, 3}

func deliver(ctx context.Context, c *session.Session, round uint64) (wire.Outcome, error) {
	return c.Deliver(ctx, round, 0, &anOnion, new(onion.ReplyKey))
}

// deliver starts the session, and uploads for round 1 at the time given.
func (s *scenario) deliver(seconds float64) (wire.Outcome, error) {
	s.start()
	s.at(seconds)
	return deliver(s.Context(), s.c, 1)
}

func (s *scenario) wantOutcome(seconds float64, want wire.Status, within time.Duration) {
	s.Helper()
	out, err := s.deliver(seconds)
	if took := time.Since(s.Net.Deadline(1)); err != nil || out.Status != want || out.Round != 1 || took > within {
		s.Fatalf("got %v, %v after %v; want %v within %v", out.Status, err, took, want, within)
	}
}

// claims lists the claims that a fault or a slow round has caused. It leaves out each round's hedged claim.
func (s *scenario) claims() []gw.Event {
	hedged := map[uint64]bool{}
	return slices.DeleteFunc(s.Claims(), func(e gw.Event) bool {
		hedge := e.Datagram && !hedged[e.Round] && e.At.Sub(s.Net.Deadline(e.Round)) < gw.Latency
		hedged[e.Round] = hedged[e.Round] || hedge
		return hedge
	})
}

// wantSeen counts a handshake by datagram as a dial.
func (s *scenario) wantSeen(dials, uploads, claims int) {
	s.Helper()
	got := [...]int{len(s.Dials()) + len(s.Seen(core.Hello)), len(s.Uploads()), len(s.claims())}
	if want := [...]int{dials, uploads, claims}; got != want {
		s.Errorf("dials, uploads and claims: got %v, want %v", got, want)
	}
	for _, e := range s.Uploads() {
		if *e.Onion != anOnion {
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
func (s *scenario) onUpload(f func(*gw.Conn)) {
	s.Script = func(c *gw.Conn) bool {
		scripted := c.Kind == wire.Upload && c.Gateway == 0
		if scripted {
			f(c)
		}
		return scripted
	}
}

// firstClaim is the latest time of a client's first claim, after the deadline. The gateways round their latency up.
const firstClaim = gw.Latency * 17 / 16 * 5 / 4

func TestAnOutcomeThroughFaults(t *testing.T) {
	playBoth(t, "fault-free", func(s *scenario) {
		s.wantOutcome(-10, wire.Replied, gw.Latency)
		s.wantSeen(1, 1, 0)
	})
	play(t, "killed after the receipt", func(s *scenario) {
		s.after(-8, func() { s.Set(0, gw.Down) })
		s.wantOutcome(-10, wire.Replied, gw.Latency)
		s.wantSeen(2, 1, 1)
		if got := s.Claims()[0].Request; got != (wire.Request{Kind: wire.Claim, Round: 1, ID: anOnion.ID(0)}) {
			s.Errorf("claimed %v", got)
		}
	})
	play(t, "killed before the receipt", func(s *scenario) {
		s.onUpload(func(c *gw.Conn) { c.Close() })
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
	play(t, "paused after saying that the round has not ended", func(s *scenario) {
		s.Takes = func(uint64) (time.Duration, bool) { return 10 * time.Second, false }
		s.after(7, func() { s.Set(0, gw.Paused) })
		s.wantOutcome(-10, wire.Replied, 13*time.Second)
	})
	play(t, "passed on but unconfirmed, just before the deadline", func(s *scenario) {
		s.onUpload(func(c *gw.Conn) { s.Take(c.Request); c.Answer(wire.Entered); c.Owe() })
		s.wantOutcome(-1, wire.Replied, gw.Latency)
		s.wantSeen(1, 3, 0)
	})
	play(t, "lost just before the deadline", func(s *scenario) {
		s.onUpload(func(c *gw.Conn) { c.Close() })
		s.wantOutcome(-0.1, wire.NotIncluded, gw.Latency+gw.Period/30+gw.Period/75) // a second gateway must confirm it
		s.wantSeen(3, 1, 2)
	})
	play(t, "sent elsewhere", func(s *scenario) {
		s.onUpload(func(c *gw.Conn) { c.Answer(wire.Elsewhere) })
		s.wantOutcome(-10, wire.Replied, gw.Latency)
		s.wantSeen(2, 2, 0)
	})
	play(t, "cut off", func(s *scenario) {
		s.onUpload(func(c *gw.Conn) {
			s.Take(c.Request)
			c.Answer(wire.Accepted)
			s.after(6, func() { c.Tell(wire.Elsewhere) })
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
	effort.SkipUnlessFull(t)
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
				if out, err := deliver(s.Context(), s.c, r); err != nil || out.Round != r {
					s.Errorf("round %d: got round %d, %v", r, out.Round, err)
				}
			})
		}
		synctest.Wait()
		if _, err := s.c.Deliver(s.Context(), 3, 0, &onion.Onion{9}, nil); err == nil {
			s.Error("a second onion was taken for round 3")
		}
		wg.Wait()
		s.wantSeenAtMost(min(max(len(s.Dials()), 1), 2), 3, 24) // after two periods, a TLS client also asks a second gateway
	})
}

// No refusal is final, but the user soon learns that the round went by without the onion.
func TestARefusedOnionIsSoonReportedAsNotIncluded(t *testing.T) {
	const soon = firstClaim + time.Second
	playBoth(t, "late", func(s *scenario) {
		if s.wantOutcome(0.1, wire.NotIncluded, soon); s.c.Status().ClockWrong || len(s.Uploads()) != 1 {
			s.Error("a slightly late upload was repeated, or blamed on the clock")
		}
	})
	playBoth(t, "late by a wrong clock", func(s *scenario) {
		s.onUpload(func(c *gw.Conn) { c.SayOpen(2) })
		if s.wantOutcome(-10, wire.NotIncluded, soon); !s.c.Status().ClockWrong {
			s.Error("the clock was not suspected")
		}
	})
	playBoth(t, "late, and read long after", func(s *scenario) {
		s.onUpload(func(c *gw.Conn) { time.AfterFunc(gw.Period*2, func() { c.SayOpen(2) }) })
		s.Takes = func(uint64) (time.Duration, bool) { return 3 * gw.Period, false }
		s.after(61, func() {
			if s.c.Status().ClockWrong {
				s.Error("an old refusal was blamed on the clock")
			}
		})
		s.wantOutcome(-0.01, wire.NotIncluded, 5*gw.Period)
	})
	for _, status := range []wire.Status{wire.Full, wire.Busy, wire.Second} {
		playBoth(t, status.String(), func(s *scenario) {
			s.onUpload(func(c *gw.Conn) { c.Answer(status) })
			if s.wantOutcome(-10, wire.NotIncluded, soon); len(s.Uploads()) != 1 {
				s.Errorf("%d uploads", len(s.Uploads()))
			}
		})
	}
	play(t, "late at the second gateway", func(s *scenario) {
		s.Script = func(c *gw.Conn) bool {
			if c.Kind == wire.Upload && c.Gateway == 0 {
				s.Take(c.Request)
				c.Close()
			} else if c.Kind == wire.Upload {
				c.SayOpen(2)
			}
			return c.Kind == wire.Upload
		}
		s.wantOutcome(-2, wire.Replied, firstClaim)
		s.wantSeen(2, 2, 1)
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

// respond sends a status in an Outcome to a claim, and otherwise in an Answer.
func respond(c *gw.Conn, status wire.Status) {
	if c.Kind == wire.Claim {
		c.Tell(status)
	} else {
		c.Answer(status)
	}
}

func TestNoTightLoop(t *testing.T) {
	effort.SkipUnlessFull(t)
	answers := map[string]func(*gw.Conn){
		"elsewhere": func(c *gw.Conn) { respond(c, wire.Elsewhere) },
		"renew":     func(c *gw.Conn) { respond(c, wire.Renew) },
		"hang up":   func(c *gw.Conn) { c.Close() },
		"silence":   func(*gw.Conn) {},
	}
	// The pauses are random. One run makes up to 43 dials on average, with a standard
	// deviation of 2.1, so a limit on one run must be loose or fail by chance. A limit on
	// the mean can be tight: it is over seven of the mean's standard deviations away.
	const runs, meanLimit = 20, 46
	for name, answer := range answers {
		total := 0
		for range runs {
			play(t, name, func(s *scenario) {
				s.Script = func(c *gw.Conn) bool {
					if c.Kind != wire.Keys {
						answer(c)
					}
					return c.Kind != wire.Keys
				}
				s.start()
				s.at(-10)
				ctx, cancel := context.WithTimeout(s.Context(), 10*gw.Period)
				defer cancel()
				if _, err := deliver(ctx, s.c, 1); err != context.DeadlineExceeded {
					s.Errorf("got %v", err)
				}

				total += len(s.Dials())
				if n := len(s.Seen(core.Greeting)); n < 5 {
					s.Errorf("%d handshakes in ten rounds", n)
				}
			})
		}
		if total > runs*meanLimit {
			t.Errorf("%s: %.1f dials in ten rounds on average", name, float64(total)/runs)
		}
	}
}

func TestAHostileGatewayIsLeft(t *testing.T) {
	for name, greet := range map[string]func(*gw.Conn, *wire.Welcome) bool{
		"flood": func(c *gw.Conn, _ *wire.Welcome) bool {
			for range 2 * session.MaxMessages {
				c.SendBytes(make([]byte, wire.OutcomeSize))
			}
			return true
		},
		"a client's length": func(c *gw.Conn, _ *wire.Welcome) bool { c.SendBytes(make([]byte, wire.LongSize)); return true },
		"unknown status":    func(_ *gw.Conn, w *wire.Welcome) bool { w.Status = 31; return true },
		"nothing":           func(*gw.Conn, *wire.Welcome) bool { return false },
	} {
		play(t, name, func(s *scenario) {
			s.Greet = func(c *gw.Conn, w *wire.Welcome) bool { return c.Gateway != 0 || greet(c, w) }
			s.Script = func(c *gw.Conn) bool { return c.Gateway == 0 }
			s.start()
			route, err := s.c.Route(s.Context(), 2)
			if synctest.Wait(); err != nil || route.Round() != 2 || s.c.Status().Gateway == 0 {
				s.Errorf("got %v at %+v", err, s.c.Status())
			}
		})
	}
	for name, spoil := range map[string]func(*wire.Answer){
		"no keys":     func(a *wire.Answer) { a.HasKeys = false },
		"forged keys": func(a *wire.Answer) { a.Keys[0]++ },
	} {
		playBoth(t, name, func(s *scenario) {
			s.Amend = func(c *gw.Conn, a *wire.Answer) {
				if c.Gateway == 0 {
					spoil(a)
				}
			}
			s.start()
			for round := uint64(1); round <= 6; round++ {
				if _, err := s.c.Route(s.Context(), round); (err == nil && !s.datagrams && len(s.Dials()) == 1) || (err != nil && round == 6) {
					s.Errorf("round %d: got %v at %+v", round, err, s.c.Status())
				}
			}
		})
	}
	playBoth(t, "a reply that position 1 did not seal", func(s *scenario) {
		s.onUpload(func(c *gw.Conn) {
			c.Serve()
			c.Tell(wire.Replied)
		})
		if s.wantOutcome(-10, wire.Replied, gw.Latency); time.Since(s.Net.Deadline(1)) < gw.Latency {
			s.Error("it took the false reply")
		}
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
		polls := len(s.Seen(core.Keys))
		if got := s.c.Status(); got.State != session.Connected || got.Datagrams != s.datagrams || polls > 12 {
			s.Errorf("status %+v after %d polls", got, polls)
		}
	})
}

// Promise: a paused or dead gateway costs a datagram client nothing, and a TLS client under 3 s.
func TestAGatewayFailsAfterTheDeadline(t *testing.T) {
	effort.SkipUnlessFull(t)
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
	s.Script = func(c *gw.Conn) bool {
		switch c.Kind {
		case wire.Upload:
			s.Take(c.Request)
			time.AfterFunc(uploadDelay, func() { c.Answer(wire.Accepted); c.Owe() })
		case wire.Claim:
			time.AfterFunc(claimDelay, func() { c.Tell(wire.Pending) })
		}
		return c.Kind != wire.Keys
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
				out, err := deliver(ctx, s.c, round)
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

func TestASpareConnectionIsNotLeftBehind(t *testing.T) {
	wantOnly := func(s *scenario, gateway func(int) bool) {
		s.Helper()
		s.at(10)
		got := s.c.Status()
		if got.State != session.Connected || !gateway(got.Gateway) || s.Connections() != 1 {
			s.Errorf("status %+v with %d connections", got, s.Connections())
		}
	}
	ignoreClaims := func(c *gw.Conn) bool { return c.Kind == wire.Claim && c.Gateway == 0 }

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
}
