package messenger

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/clock"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A knownSleeper stands in for a pause of one messenger's machine. It begins just after an upload, so
// the honest answer to that upload waits in the socket. Meanwhile nothing leaves or is read.
type knownSleeper struct {
	mu      sync.Mutex
	armed   bool
	asleep  bool
	offline bool
	waiting []func()
}

func (s *knownSleeper) start(b fixture, u *user) {
	b.Script = func(c *gw.Conn) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		if c.Kind == wire.Upload && s.armed {
			s.armed, s.asleep = false, true
		}
		return false
	}
	b.Carry = func(toGateway bool, deliver func()) {
		s.mu.Lock()
		defer s.mu.Unlock()
		switch {
		case s.asleep && !toGateway:
			s.waiting = append(s.waiting, deliver)
		case !s.asleep && !s.offline:
			deliver()
		}
	}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.asleep || s.offline {
			return nil, errors.New("the network is unreachable")
		}
		return b.Dial(ctx, network, address)
	}
	go u.Run(context.Background(), Transport{Dial: dial, Listen: b.Listen})
}

// sleep pauses the machine from its next upload, for three rounds and a bit.
func (s *knownSleeper) sleep(b fixture, wakesOffline bool) {
	s.mu.Lock()
	s.armed = true
	s.mu.Unlock()
	b.rounds(4)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.asleep, s.offline = false, wakesOffline
	for _, deliver := range s.waiting {
		deliver()
	}
}

// journal/audit-runs.md, promise 13: "no correct clock is reported as wrong". The messenger wakes to an
// announcement that is three rounds old, and then gets no keys.
func TestACorrectClockIsNotBlamedAfterAPause(t *testing.T) {
	for name, offline := range map[string]bool{"a position has stalled": false, "the machine wakes offline": true} {
		t.Run(name, func(t *testing.T) {
			withFixtureOver(t, false, func(b fixture) {
				var lastAnnounced atomic.Uint64
				lastAnnounced.Store(1 << 30)
				b.Announced = func(round uint64) bool { return round <= lastAnnounced.Load() }
				alice := b.create(Options{})
				var machine knownSleeper
				machine.start(b, alice)
				b.rounds(4)

				if !offline {
					lastAnnounced.Store(b.Net.RoundAt(time.Now()) + 1)
				}
				machine.sleep(b, offline)
				blamed := 0
				for range 20 {
					if b.rounds(1); alice.Status().ClockWrong {
						blamed++
					}
				}
				if blamed > 0 {
					b.Errorf("the user was told that a correct clock is wrong, in %d of the next 20 rounds", blamed)
				}
			})
		})
	}
}

// docs/promises.md: "A message that has been read is gone from both stores after its lifetime". The
// clock is right, and no gateway has said otherwise.
func TestAPauseDoesNotKeepADisappearingMessageInTheStore(t *testing.T) {
	effort.SkipUnlessFull(t)
	for name, pause := range map[string]bool{"offline": false, "paused and then offline": true} {
		t.Run(name, func(t *testing.T) {
			withFixtureOver(t, false, func(b fixture) {
				alice, bob := b.create(Options{}), b.create(Options{})
				var machine knownSleeper
				machine.start(b, alice)
				bob.start()
				toBob, toAlice := introduce(alice, bob)
				b.until("they meet", func() bool { return alice.sees(toBob).State == Active && bob.sees(toAlice).State == Active })
				check(alice.SetExpiry(toBob, 10*time.Minute))
				must(alice.Send(toBob, "the secret"))
				b.until("it arrives", func() bool { return len(bob.texts(toAlice, false)) == 1 })
				b.rounds(3)
				check(bob.Close())

				if pause {
					machine.sleep(b, true)
				} else {
					machine.mu.Lock()
					machine.offline = true
					machine.mu.Unlock()
				}
				time.Sleep(2 * time.Hour)
				if bytes.Contains(alice.records()[contactRecord(toBob)], []byte("the secret")) {
					b.Error("a message with a lifetime of 10 minutes is still in the store after 2 hours")
				}
			})
		})
	}
}

// docs/scripts.md: clockWrong is true if, "according to the gateways, this machine's clock has been
// wrong for two and a half rounds". This clock is 7 s slow. The lines that upload last are refused as
// late in every round, so their contacts get no message for as long as the messenger runs.
func TestASlowClockThatStopsSomeLinesIsReported(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		const slow, lines, rounds = 7 * time.Second, 60, 10
		var refusals atomic.Int64
		b.Script = func(c *gw.Conn) bool {
			open := b.Net.RoundAt(time.Now().Add(slow))
			if c.Kind != wire.Upload || c.Round >= open {
				return false
			}
			refusals.Add(1)
			c.SayOpen(open)
			return true
		}
		alice := b.create(Options{Lines: lines}).start()
		b.rounds(1 + rounds)
		if s := alice.Status(); refusals.Load() > 0 && !s.ClockWrong && len(s.Warnings) == 0 {
			b.Errorf("%d of %d lines are refused as late in every round, and the user is told only %q", refusals.Load()/rounds, lines, s.State)
		}
	})
}

// knownDisappearing leaves alice with a delivered message whose lifetime has just begun.
func knownDisappearing(b fixture, lifetime time.Duration) (alice *user, toBob ID) {
	alice, bob, toBob, toAlice := b.pair()
	check(alice.SetExpiry(toBob, lifetime))
	must(alice.Send(toBob, "the secret"))
	b.until("it arrives", func() bool { return len(bob.texts(toAlice, false)) == 1 })
	b.rounds(3)
	check(bob.Close())
	return alice, toBob
}

// The same promise, against a gateway that answers every request with a round's keys from long ago.
// The messenger runs throughout, so its monotonic clock shows that the lifetime is over.
func TestAGatewayThatAnswersNoRoundCannotKeepAMessageInTheStore(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		var lying atomic.Bool
		b.Script = func(c *gw.Conn) bool {
			if lying.Load() {
				c.SayOpen(1)
			}
			return lying.Load()
		}
		alice, toBob := knownDisappearing(b, 10*time.Minute)
		lying.Store(true)
		time.Sleep(2 * time.Hour)
		if bytes.Contains(alice.records()[contactRecord(toBob)], []byte("the secret")) {
			b.Error("a message with a lifetime of 10 minutes is still in the store after 2 hours")
		}
	})
}

// A knownAlertless drops the alert of a failed handshake, which would block on a pipe without a buffer.
type knownAlertless struct{ net.Conn }

func (c knownAlertless) Write(data []byte) (int, error) {
	if len(data) < 40 {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// docs/promises.md: a message is gone "after its lifetime, and not before". The machine starts with a
// clock that is 8 days ahead. Its link works, and the gateways show certificates that are valid now.
func TestAClockThatIsDaysAheadIsReportedAndErasesNothing(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		alice, toBob := knownDisappearing(b, 24*time.Hour)
		check(alice.Close())

		time.Sleep(8 * day) // stands for the jump of the clock
		b.RenewCertificates(-8 * day)
		b.Carry = func(bool, func()) {} // by that clock, the handshake key is too old to use
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			return knownAlertless{must(b.Dial(ctx, network, address))}, nil
		}
		go alice.reopen().Run(context.Background(), Transport{Dial: dial, Listen: b.Listen})
		b.rounds(10)

		if s := alice.Status(); !s.DatesDisagree {
			b.Errorf("the wrong clock is not reported; the state is %q, with %q", s.State, s.Err)
		}
		if !bytes.Contains(alice.records()[contactRecord(toBob)], []byte("the secret")) {
			b.Error("a message with a lifetime of a day was erased after minutes")
		}
	})
}

// A network is set up some time before its first round. Its start time says nothing of the true time.
func TestACorrectClockIsNotBlamedBeforeTheNetworkBegins(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		alice := b.create(Options{})
		alice.clockError.Store(int64(time.Until(b.Net.Genesis) - time.Hour)) // all that it has seen fits that time
		alice.clock.Start()
		check(alice.tick(clock.Evidence{}))
		if alice.clock.Wrong() {
			b.Error("an hour before the first round, the clock is called wrong")
		}
	})
}

// The messenger runs before the network's first round, with a clock that is past it, and the clock is
// then set. That running time began at no known date, so it shows no round to be over.
func TestRunningBeforeTheNetworkBeginsEndsNoRound(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		alice := b.create(Options{})
		alice.clockError.Store(int64(5 * time.Hour))
		alice.clock.Start()
		for range 3 {
			time.Sleep(time.Hour)
			check(alice.tick(clock.Evidence{}))
		}

		alice.clockError.Store(int64(time.Until(b.Net.Genesis) - time.Hour))
		check(alice.tick(clock.Evidence{}))
		if alice.clock.Wrong() || alice.clock.Over() > 0 {
			b.Errorf("an hour before the first round, the clock is called wrong: %v; the keys up to round %d may be erased", alice.clock.Wrong(), alice.clock.Over())
		}
	})
}
