package session_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// uploadsOf lists where each upload of a round arrived.
func uploadsOf(s *scenario, round uint64) (gateways []int) {
	for _, e := range gw.Seen[wire.Upload](s.World) {
		if e.Frame.(wire.Upload).Round == round {
			gateways = append(gateways, e.Gateway)
		}
	}
	return gateways
}

// loseWhile loses datagrams in both directions while the result is true.
func (s *scenario) loseWhile() *atomic.Bool {
	lose := new(atomic.Bool)
	s.Carry = func(_ bool, deliver func()) {
		if !lose.Load() {
			deliver()
		}
	}
	return lose
}

func TestARoundIsTwoDatagramsAndNoConnection(t *testing.T) {
	playDatagrams(t, "fault-free", func(s *scenario) {
		var up, down atomic.Int32
		s.Carry = func(toGateway bool, deliver func()) {
			map[bool]*atomic.Int32{true: &up, false: &down}[toGateway].Add(1)
			deliver()
		}
		s.start()
		everyRound(s.T, s.Net, s.c, 1, 10)
		time.Sleep(time.Second)

		// One poll shows that datagrams work. Each round takes an upload and a hedged claim, and
		// brings Accepted and two copies of the outcome.
		if up.Load() != 1+2*10 || down.Load() != 1+3*10 || len(s.Dials()) != 1 || s.Connections() != 0 {
			s.Errorf("%d datagrams up, %d down, %d dials, %d connections", up.Load(), down.Load(), len(s.Dials()), s.Connections())
		}
	})
}

func TestDatagramsThroughFaults(t *testing.T) {
	playDatagrams(t, "a lost upload goes to the same gateway again", func(s *scenario) {
		lose := s.loseWhile()
		s.after(-11, func() { lose.Store(true) })
		s.after(-9, func() { lose.Store(false) })
		s.wantOutcome(-10, wire.Replied, gw.Latency)
		if got := uploadsOf(s, 1); !slices.Equal(got, []int{0}) {
			s.Errorf("uploads reached %v", got)
		}
	})
	playDatagrams(t, "both copies of the outcome are lost", func(s *scenario) {
		lose := s.loseWhile()
		s.after(3, func() { lose.Store(true) })
		s.after(5, func() { lose.Store(false) })
		s.wantOutcome(-10, wire.Replied, gw.AskAfter*5/4)
		s.wantSeen(1, 1, 1)
	})
	playDatagrams(t, "the gateway dies before the upload", func(s *scenario) {
		s.after(-20, func() { s.Set(0, gw.Down) })
		s.wantOutcome(-1, wire.Replied, gw.Latency)
		s.wantSeen(1, 1, 0)
	})
	playDatagrams(t, "the gateway dies after the receipt", func(s *scenario) {
		s.after(-8, func() { s.Set(0, gw.Down) })
		s.wantOutcome(-10, wire.Replied, gw.Latency)
		s.wantSeen(1, 1, 0)
	})
	playDatagrams(t, "the gateway dies, and the hedged claim is lost", func(s *scenario) {
		lose := s.loseWhile()
		s.after(-8, func() { s.Set(0, gw.Down); lose.Store(true) })
		s.after(1, func() { lose.Store(false) })
		s.wantOutcome(-10, wire.Replied, gw.AskAfter*5/4+time.Second/4)
		s.wantSeen(1, 1, 1)
	})
	playDatagrams(t, "closed and cut off mean go on now", func(s *scenario) {
		s.Script = func(c *gw.Conn, f wire.Frame) bool {
			_, upload := f.(wire.Upload)
			tries := len(gw.Seen[wire.Upload](s.World))
			if upload && tries == 1 {
				c.Send(wire.Refused{Round: 1, Reason: wire.Closed})
			} else if upload && tries == 2 {
				c.Send(wire.Waiting{Round: 1, State: wire.CutOff})
			}
			return upload && tries <= 2
		}
		s.wantOutcome(-0.01, wire.Replied, gw.Latency)
		s.wantSeen(1, 3, 0)
	})
	playDatagrams(t, "the address changes after the receipt", func(s *scenario) {
		s.after(-5, s.c.Drop)
		s.wantOutcome(-10, wire.Replied, gw.Latency)
		s.wantSeen(1, 1, 0)
	})
	playDatagrams(t, "the address changes after the deadline", func(s *scenario) {
		s.after(1, s.c.Drop)
		s.wantOutcome(-10, wire.Replied, gw.AskAfter*5/4)
		s.wantSeen(1, 1, 1)
	})
	playDatagrams(t, "slow intake causes no handshake", func(s *scenario) {
		s.Script = func(c *gw.Conn, f wire.Frame) bool {
			u, ok := f.(wire.Upload)
			if ok {
				s.Take(u)
				c.Owe(1, u.Onion.ID())
			}
			return ok
		}
		s.wantOutcome(-10, wire.Replied, gw.Latency)
		if uploads := len(gw.Seen[wire.Upload](s.World)); len(s.Dials()) != 1 || uploads > 12 {
			s.Errorf("%d dials and %d uploads", len(s.Dials()), uploads)
		}
	})
	playDatagrams(t, "an outage of every gateway ends without a handshake", func(s *scenario) {
		for g := range 3 {
			s.after(-1, func() { s.Set(g, gw.Down) })
			s.after(150, func() { s.Set(g, gw.Up) })
		}
		var handshakes atomic.Int32
		s.Greet = func(*gw.Conn) bool { handshakes.Add(1); return false }
		s.wantOutcome(-10, wire.Replied, 150*time.Second+gw.Period/5)
		time.Sleep(gw.Period)

		// A dial can still slip in, if the gateways return just after the poll before it.
		if handshakes.Load() > 2 || s.Connections() > 0 || !s.c.Status().Datagrams {
			s.Errorf("%d handshakes, %d connections, status %+v", handshakes.Load(), s.Connections(), s.c.Status())
		}
	})
}

func TestEveryRoundSurvivesLossDuplicatesAndReordering(t *testing.T) {
	playDatagrams(t, "5% loss", func(s *scenario) {
		var mu sync.Mutex
		random := rand.New(rand.NewPCG(1, 2))
		s.Carry = func(_ bool, deliver func()) {
			mu.Lock()
			defer mu.Unlock()
			for _, chance := range []float64{0.95, 0.05} {
				if random.Float64() < chance {
					time.AfterFunc(time.Duration(20+random.IntN(200))*time.Millisecond, deliver)
				}
			}
		}
		s.start()
		everyRound(s.T, s.Net, s.c, 1, 200)
		time.Sleep(time.Second)
	})
}

func TestARefusalByDatagramIsNeverFinal(t *testing.T) {
	for _, reason := range []wire.Reason{wire.Late, wire.Early, wire.Second, wire.Closed, wire.Full} {
		playDatagrams(t, reason.String(), func(s *scenario) {
			// The onion is in the round, and a replay of the upload is what gets refused.
			s.Script = func(c *gw.Conn, f wire.Frame) bool {
				u, ok := f.(wire.Upload)
				if ok {
					s.Take(u)
					c.Send(wire.Refused{Round: 1, Reason: reason, Open: 1, RetryMillis: 10_000})
				}
				return ok
			}
			s.wantOutcome(-10, wire.Replied, gw.Period/4)
			if uploads := len(gw.Seen[wire.Upload](s.World)); uploads > 14 || (reason == wire.Full && uploads > 1) {
				s.Errorf("%d uploads", uploads)
			}
		})
	}
}

func TestAReplayCannotKeepAClientAtADeadGateway(t *testing.T) {
	playDatagrams(t, "replayed Waiting", func(s *scenario) {
		s.Takes = func(uint64) (time.Duration, bool) { return 12 * time.Second, false }
		s.Carry = func(toGateway bool, deliver func()) {
			deliver()
			for i := 1; i < 200 && !toGateway; i++ {
				time.AfterFunc(time.Duration(i)*100*time.Millisecond, deliver)
			}
		}
		s.after(7.1, func() { s.Set(0, gw.Down) })
		s.wantOutcome(-10, wire.Replied, 12*time.Second)
	})
}

func TestFallingBackToTLSAndReturning(t *testing.T) {
	playDatagrams(t, "blocked from the start", func(s *scenario) {
		lose := s.loseWhile()
		lose.Store(true)
		s.start()
		everyRound(s.T, s.Net, s.c, 1, 20)
		if got := s.c.Status(); got.Datagrams || got.State != session.Connected {
			s.Errorf("status %+v", got)
		}
		s.wantDials(1)

		lose.Store(false)
		everyRound(s.T, s.Net, s.c, 21, 60)
		if !s.c.Status().Datagrams || s.Connections() != 0 {
			s.Errorf("status %+v, with %d connections", s.c.Status(), s.Connections())
		}
		s.wantDials(1)
	})
	playDatagrams(t, "blocked just before an upload", func(s *scenario) {
		lose := s.loseWhile()
		s.after(50, func() { lose.Store(true) })
		s.start()
		everyRound(s.T, s.Net, s.c, 1, 6)
		s.wantDials(2)
		if got := s.c.Status(); got.Datagrams || got.State != session.Connected {
			s.Errorf("status %+v", got)
		}
	})
	playDatagrams(t, "the ticket's key is erased", func(s *scenario) {
		s.after(50, s.EraseTicketKey)
		s.start()
		everyRound(s.T, s.Net, s.c, 1, 6)
		s.wantDials(2)
		if !s.c.Status().Datagrams || s.Connections() != 0 {
			s.Errorf("status %+v, with %d connections", s.c.Status(), s.Connections())
		}
	})
	playDatagrams(t, "no socket", func(s *scenario) {
		listen := func() (session.Socket, error) { return nil, errors.New("not permitted") }
		s.c = session.New(session.Config{Net: s.Net, Dial: session.TLS(s.Net, s.Dial), Listen: listen})
		s.wantOutcome(-10, wire.Replied, gw.Latency)
	})
}

// A narrowSocket loses the datagrams that are as long as an Upload, while narrow is set.
type narrowSocket struct {
	session.Socket
	narrow *atomic.Bool
}

func (n narrowSocket) Send(address string, datagram []byte) {
	if !n.narrow.Load() || len(datagram) < wire.UploadDatagram {
		n.Socket.Send(address, datagram)
	}
}

func TestAPathThatLosesOnlyLongDatagramsLeadsToTLS(t *testing.T) {
	for name, from := range map[string]float64{"from the start": -1000, "just before an upload": 50} {
		playDatagrams(t, name, func(s *scenario) {
			var narrow atomic.Bool
			narrow.Store(from < 0)
			s.after(from, func() { narrow.Store(true) })
			listen := func() (session.Socket, error) {
				socket, err := s.Listen()
				return narrowSocket{socket, &narrow}, err
			}
			s.c = session.New(session.Config{Net: s.Net, Dial: session.TLS(s.Net, s.Dial), Listen: listen})
			s.start()
			everyRound(s.T, s.Net, s.c, 1, 20)
			if got := s.c.Status(); got.Datagrams || got.State != session.Connected {
				s.Errorf("status %+v", got)
			}
		})
	}
}

func (s *scenario) wantDials(want int) {
	s.Helper()
	if got := len(s.Dials()); got != want {
		s.Errorf("%d dials, want %d", got, want)
	}
}

func TestRenewingATicket(t *testing.T) {
	playBoth(t, "when told to, and not before", func(s *scenario) {
		s.Script = func(c *gw.Conn, f wire.Frame) bool {
			_, upload := f.(wire.Upload)
			refused := upload && len(s.Dials()) == 1
			if refused {
				c.Send(wire.Refused{Round: 1, Reason: wire.Renew, RetryMillis: 7000})
			}
			return refused
		}
		s.wantOutcome(-10, wire.Replied, gw.Latency)
		if dials := s.Dials(); len(dials) != 2 || s.Net.Deadline(1).Sub(dials[1].At) != 3*time.Second {
			s.Errorf("dials: %v", dials)
		}
	})
	playBoth(t, "every few hours", func(s *scenario) {
		s.start()
		everyRound(s.T, s.Net, s.c, 1, uint64(4*time.Hour/gw.Period)+1)
		dials := s.Dials()
		if len(dials) < 2 || dials[1].At.Sub(dials[0].At) < 2*time.Hour || len(dials) > 3 {
			s.Errorf("dials: %v", dials)
		}
	})
}

// flood makes every upload an entrant, which wins the first draw that its gateway lives to hold.
func (s *scenario) flood() {
	s.Script = func(c *gw.Conn, f wire.Frame) bool {
		u, ok := f.(wire.Upload)
		if !ok || !time.Now().Before(s.Net.LastDraw(u.Round)) {
			return false
		}

		c.Send(wire.Waiting{Round: u.Round, State: wire.Slow})
		draw := s.Net.Draw(u.Round)
		if time.Now().After(draw) {
			draw = s.Net.LastDraw(u.Round)
		}
		time.AfterFunc(time.Until(draw), func() {
			if s.Mode(c.Gateway) == gw.Up {
				s.Take(u)
				c.Accept(u.Round)
				c.Owe(u.Round, u.Onion.ID())
			}
		})
		return true
	}
}

func TestAnEntrantInAFlood(t *testing.T) {
	playBoth(t, "stays at its gateway", func(s *scenario) {
		s.flood()
		s.wantOutcome(-15, wire.Replied, gw.Latency)
		if got := uploadsOf(s, 1); len(got) > 11 || slices.Max(got) != 0 || len(s.Dials()) != 1 {
			s.Errorf("uploads went to %v, with %d dials", got, len(s.Dials()))
		}
	})
	for _, before := range []float64{12, 8, 5, 4, 3, 2.5, 2.1, 2.001} {
		playBoth(t, "gets in although its gateway is killed", func(s *scenario) {
			s.flood()
			s.after(-before, func() { s.Set(0, gw.Down) })
			s.wantOutcome(-15, wire.Replied, gw.Latency)
		})
	}
	playBoth(t, "that loses is told, and tries again in the next round", func(s *scenario) {
		s.Script = func(c *gw.Conn, f wire.Frame) bool {
			u, ok := f.(wire.Upload)
			if ok && u.Round == 1 {
				c.Send(wire.Refused{Round: 1, Reason: wire.Full, Open: 1})
			}
			return ok && u.Round == 1
		}
		out, err := s.deliver(-10)
		_, refused := errors.AsType[*session.RefusedError](err)
		if refused == s.datagrams || (s.datagrams && out.Status != wire.NotIncluded) {
			s.Errorf("got %v, %v", out.Status, err)
		}
		s.wantSeen(1, 1, 0)
		everyRound(s.T, s.Net, s.c, 2, 3)
	})
}

func TestAStallCausesNoFlood(t *testing.T) {
	const periods = 40
	playBoth(t, "stall", func(s *scenario) {
		end := s.Net.Deadline(periods)
		s.Takes = func(round uint64) (time.Duration, bool) { return end.Sub(s.Net.Deadline(round)), true }
		s.Announced = func(round uint64) bool { return round <= 3 }
		s.start()
		for round := uint64(1); round <= periods; round++ {
			s.at(float64(round)*30 - 43)
			if _, err := s.c.Route(s.Context(), round); err == nil {
				go s.c.Deliver(s.Context(), round, &anOnion)
			}
		}

		frames := len(gw.Seen[wire.Claim](s.World)) + len(gw.Seen[wire.Poll](s.World))
		s.Logf("%.1f frames a period, and %d dials in all", float64(frames)/periods, len(s.Dials()))
		if frames > 12*periods || len(s.Dials()) > periods/4 || (s.datagrams && len(s.Dials()) > 1) {
			s.Fail()
		}
	})
}

func TestNoTightLoopOfDatagrams(t *testing.T) {
	for name, answer := range map[string]wire.Frame{
		"closed":  wire.Refused{Round: 1, Reason: wire.Closed},
		"full":    wire.Refused{Round: 1, Reason: wire.Full},
		"early":   wire.Refused{Round: 1, Reason: wire.Early},
		"late":    wire.Refused{Round: 1, Reason: wire.Late},
		"renew":   wire.Refused{Round: 1, Reason: wire.Renew},
		"cut off": wire.Waiting{Round: 1, State: wire.CutOff},
		"slow":    wire.Waiting{Round: 1, State: wire.Slow},
		"ticket":  wire.Ticket{Edition: 99},
		"junk":    wire.Upload{},
	} {
		playDatagrams(t, name, func(s *scenario) {
			var sent atomic.Int32
			s.Script = func(c *gw.Conn, f wire.Frame) bool {
				sent.Add(1)
				_, poll := f.(wire.Poll)
				if !poll {
					c.Send(answer)
				}
				return !poll
			}
			s.start()
			s.at(-10)
			ctx, cancel := context.WithTimeout(s.Context(), 10*gw.Period)
			defer cancel()
			s.c.Deliver(ctx, 1, &anOnion)

			if sent.Load() > 160 || len(s.Dials()) > 46 {
				s.Errorf("%d frames and %d dials in ten rounds", sent.Load(), len(s.Dials()))
			}
		})
	}
}

func TestAnOutcomeSetsOffNothingAtOnce(t *testing.T) {
	const hold = gw.Period / 20
	playDatagrams(t, "another round's claim waits by datagram", func(s *scenario) {
		if got := s.claimAfterOutcome(gw.AskAfter); got != hold {
			s.Errorf("a claim left %v after an outcome", got)
		}
	})

	// Over TLS the claim's time is random, and falls within the hold in seven cases out of ten.
	var delays []time.Duration
	for range 20 {
		play(t, "another round's claim waits over TLS", func(s *scenario) {
			delays = append(delays, s.claimAfterOutcome(gw.AskAfter/8))
		})
	}
	if len(delays) > 0 && (slices.Min(delays) != hold || slices.Max(delays) > gw.AskAfter/2-gw.AskAfter/8+time.Millisecond) {
		t.Errorf("claims left %v after an outcome", delays)
	}
}

// claimAfterOutcome ends round 1 just before round 2's first claim can be due, which is at
// earliest after that round's deadline. It returns how long after the outcome the next claim left.
func (s *scenario) claimAfterOutcome(earliest time.Duration) time.Duration {
	ends := s.Net.Deadline(2).Add(earliest - time.Millisecond)
	s.Takes = func(round uint64) (time.Duration, bool) {
		return ends.Sub(s.Net.Deadline(round)) + time.Duration(round-1)*10*time.Second, false
	}
	s.after(20, func() { s.c.Deliver(s.Context(), 2, &anOnion) })
	s.wantOutcome(-10, wire.Replied, 2*gw.Period)
	time.Sleep(gw.Period / 10)

	claims := gw.Seen[wire.Claim](s.World)
	next := slices.IndexFunc(claims, func(e gw.Event) bool { return !e.At.Before(ends) })
	return claims[next].At.Sub(ends)
}

// A clock may have been set since a gateway disputed it, and no upload shows that during a stall.
func TestADisputeAboutTheClockLapsesUnlessItIsRepeated(t *testing.T) {
	playDatagrams(t, "stalled", func(s *scenario) {
		s.Announced = func(uint64) bool { return false }
		s.Greet = func(c *gw.Conn) bool { c.Send(s.Announce(100)); return true }
		s.start()
		if s.at(10); !s.c.Status().ClockWrong {
			s.Error("the clock was not suspected")
		}
		if s.at(100); s.c.Status().ClockWrong {
			s.Error("the clock is still blamed")
		}
	})
}

func TestAWrongClockIsNoticedByDatagram(t *testing.T) {
	playDatagrams(t, "ahead", func(s *scenario) {
		s.Announced = func(round uint64) bool { return round == 1 }
		s.Script = func(c *gw.Conn, _ wire.Frame) bool {
			if c.Datagram {
				c.Send(s.Announce(1))
			}
			return c.Datagram
		}
		s.start()
		s.at(100)
		if _, err := s.c.Route(s.Context(), 5); err != session.ErrMissed || !s.c.Status().ClockWrong {
			s.Errorf("got %v, %+v", err, s.c.Status())
		}
	})
}

func TestAUDPSocketUsesOnePortForAddressesAndNames(t *testing.T) {
	server := nt.Must(net.ListenUDP("udp", nil))
	defer server.Close()
	server.SetDeadline(time.Now().Add(time.Minute))
	port := strconv.Itoa(server.LocalAddr().(*net.UDPAddr).Port)
	socket := nt.Must(session.ListenUDP())

	ports := map[uint16]bool{}
	buffer := make([]byte, 100)
	for _, host := range []string{"127.0.0.1", "localhost", "localhost"} {
		socket.Send(host+":"+port, []byte(host))
		n, from, err := server.ReadFromUDPAddrPort(buffer)
		if err != nil {
			t.Fatal(err)
		}
		ports[from.Port()] = true

		nt.Must(server.WriteToUDPAddrPort(buffer[:n], from))
		if got := buffer[:nt.Must(socket.Receive(buffer))]; string(got) != host {
			t.Errorf("got %q from %s", got, host)
		}
	}

	socket.Close()
	if _, err := socket.Receive(buffer); !errors.Is(err, net.ErrClosed) || len(ports) != 1 {
		t.Errorf("it used ports %v, and after Close got %v", ports, err)
	}
}

// After a revocation old tickets work for four more rounds. A TLS client would rather not renew
// while an outcome is owed, and once waited so long in slow rounds that it was refused.
func TestARevokedTicketIsRenewedInTimeAlthoughRoundsAreSlow(t *testing.T) {
	playBoth(t, "revoked in round 1", func(s *scenario) {
		s.Takes = func(uint64) (time.Duration, bool) { return gw.Period / 2, false }
		s.Script = func(c *gw.Conn, f wire.Frame) bool {
			u, ok := f.(wire.Upload)
			if !ok || u.Round == 1 || len(s.Dials()) > 1 {
				return false
			}
			if u.Round > 1+4 {
				s.Errorf("the ticket was still in use in round %d", u.Round)
			}
			s.Take(u)
			c.Send(wire.Accepted{Round: u.Round}, wire.Refused{Reason: wire.Renew, RetryMillis: 59_000}, s.Announce(u.Round+1))
			c.Owe(u.Round, u.Onion.ID())
			return true
		}
		s.start()
		everyRound(s.T, s.Net, s.c, 1, 8)
	})
}
