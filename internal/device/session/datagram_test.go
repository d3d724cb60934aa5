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
	"github.com/harborline/deaddrop/internal/device/session/core"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// uploadsOf lists where each upload of a round arrived.
func uploadsOf(s *scenario, round uint64) (gateways []int) {
	for _, e := range s.Uploads() {
		if e.Round == round {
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

		// The handshake takes three each way. Each round takes an upload and a hedged claim, and
		// brings Accepted and two copies of the outcome.
		if up.Load() != 3+2*10 || down.Load() != 3+3*10 || len(s.Dials()) != 0 || s.Connections() != 0 {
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
		s.after(4.001, func() { lose.Store(false) })
		s.wantOutcome(-10, wire.Replied, firstClaim)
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
		s.after(3, func() { lose.Store(false) })
		s.wantOutcome(-10, wire.Replied, firstClaim)
		s.wantSeen(1, 1, 1)
	})
	playDatagrams(t, "two gateways send it elsewhere", func(s *scenario) {
		s.Script = func(c *gw.Conn) bool {
			refused := c.Kind == wire.Upload && len(s.Uploads()) <= 2
			if refused {
				c.Answer(wire.Elsewhere)
			}
			return refused
		}
		s.wantOutcome(-1, wire.Replied, gw.Latency)
		if s.wantSeen(1, 3, 0); len(slices.Compact(slices.Sorted(slices.Values(uploadsOf(s, 1))))) != 3 {
			s.Errorf("uploads reached %v", uploadsOf(s, 1))
		}
	})
	playDatagrams(t, "the address changes after the receipt", func(s *scenario) {
		s.after(-5, s.c.Drop)
		s.wantOutcome(-10, wire.Replied, gw.Latency)
		s.wantSeen(1, 1, 0)
	})
	playDatagrams(t, "the address changes after the deadline", func(s *scenario) {
		s.after(3, s.c.Drop)
		s.wantOutcome(-10, wire.Replied, firstClaim)
		s.wantSeen(1, 1, 1)
	})
	playDatagrams(t, "slow intake causes no handshake", func(s *scenario) {
		s.Script = func(c *gw.Conn) bool {
			if c.Kind == wire.Upload {
				s.Take(c.Request)
				c.Answer(wire.Entered)
				c.Owe()
			}
			return c.Kind == wire.Upload
		}
		s.wantOutcome(-10, wire.Replied, gw.Latency)
		s.wantSeen(1, 5, 0)
	})
	playDatagrams(t, "an outage of every gateway ends without a connection", func(s *scenario) {
		for g := range 3 {
			s.after(-1, func() { s.Set(g, gw.Down) })
			s.after(150, func() { s.Set(g, gw.Up) })
		}
		s.wantOutcome(-10, wire.Replied, 150*time.Second+gw.Period/2)
		time.Sleep(2 * gw.Period)

		// A dial can still slip in, if the gateways return just after the datagram before it.
		if handshakes := len(s.Seen(core.Hello)) + len(s.Seen(core.Greeting)); handshakes > 2 || s.Connections() > 0 || !s.c.Status().Datagrams {
			s.Errorf("%d handshakes, %d connections, status %+v", handshakes, s.Connections(), s.c.Status())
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

func TestAReplayCannotKeepAClientAtADeadGateway(t *testing.T) {
	playDatagrams(t, "replayed Answer", func(s *scenario) {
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
		s.wantDials(1)
		if got := s.c.Status(); got.Datagrams || got.State != session.Connected {
			s.Errorf("status %+v", got)
		}
	})
	playDatagrams(t, "the ticket's key is erased", func(s *scenario) {
		s.after(50, s.EraseTicketKey)
		s.start()
		everyRound(s.T, s.Net, s.c, 1, 6)
		s.wantDials(1)
		if !s.c.Status().Datagrams || s.Connections() != 0 {
			s.Errorf("status %+v, with %d connections", s.c.Status(), s.Connections())
		}
	})
	playDatagrams(t, "no socket", func(s *scenario) {
		listen := func() (session.Socket, error) { return nil, errors.New("not permitted") }
		s.c = session.New(session.Config{Net: s.Net, Dial: session.TLS(s.Net, s.Dial), Listen: listen, Seed: 1})
		s.wantOutcome(-10, wire.Replied, gw.Latency)
	})
}

// A narrowSocket loses the datagrams that are as long as an Upload, while narrow is set.
type narrowSocket struct {
	session.Socket
	narrow *atomic.Bool
}

func (n narrowSocket) Send(address string, datagram []byte) {
	if !n.narrow.Load() || len(datagram) < wire.LongDatagram4 {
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
			s.c = session.New(session.Config{Net: s.Net, Dial: session.TLS(s.Net, s.Dial), Listen: listen, Seed: 1})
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

func (s *scenario) handshakes() []gw.Event {
	return append(s.Seen(core.Hello), s.Seen(core.Greeting)...)
}

func TestRenewingATicket(t *testing.T) {
	playBoth(t, "when told to, and not before", func(s *scenario) {
		s.Script = func(c *gw.Conn) bool {
			refused := c.Kind == wire.Upload && len(s.handshakes()) == 1
			if refused {
				a := c.NewAnswer(wire.Renew, 1)
				a.RenewIn = 7 * time.Second
				c.SendAnswer(a)
			}
			return refused
		}
		s.wantOutcome(-10, wire.Replied, gw.Latency)
		if got := s.handshakes(); len(got) != 2 || s.Net.Deadline(1).Sub(got[1].At) != 3*time.Second {
			s.Errorf("handshakes: %v", got)
		}
	})
	playBoth(t, "every few hours", func(s *scenario) {
		effort.SkipUnlessFull(s.T)
		s.start()
		everyRound(s.T, s.Net, s.c, 1, uint64(4*time.Hour/gw.Period)+1)
		if got := s.handshakes(); len(got) < 2 || got[1].At.Sub(got[0].At) < 2*time.Hour || len(s.Dials()) > 3 {
			s.Errorf("handshakes: %v", got)
		}
	})
}

// flood makes every upload an entrant, which wins the first draw that its gateway lives to hold.
func (s *scenario) flood() {
	s.Script = func(c *gw.Conn) bool {
		if c.Kind != wire.Upload || !time.Now().Before(s.Net.LastDraw(c.Round)) {
			return false
		}

		c.Answer(wire.Entered)
		draw := s.Net.Draw(c.Round)
		if time.Now().After(draw) {
			draw = s.Net.LastDraw(c.Round)
		}
		time.AfterFunc(time.Until(draw), func() {
			if s.Mode(c.Gateway) == gw.Up {
				s.Take(c.Request)
				c.Owe()
			}
		})
		return true
	}
}

func TestAnEntrantInAFlood(t *testing.T) {
	playBoth(t, "stays at its gateway", func(s *scenario) {
		s.flood()
		s.wantOutcome(-15, wire.Replied, gw.Latency)
		if got := uploadsOf(s, 1); len(got) > 11 || slices.Max(got) != 0 || len(s.handshakes()) != 1 {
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
		s.Script = func(c *gw.Conn) bool {
			loses := c.Kind == wire.Upload && c.Round == 1
			if loses {
				c.Answer(wire.Full)
			}
			return loses
		}
		s.wantOutcome(-10, wire.NotIncluded, firstClaim+time.Second)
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
				go deliver(s.Context(), s.c, round)
			}
		}

		frames := len(s.Claims()) + len(s.Seen(core.Keys))
		s.Logf("%.1f frames a period, and %d dials in all", float64(frames)/periods, len(s.Dials()))
		if frames > 12*periods || len(s.Dials()) > periods/4 || (s.datagrams && len(s.Dials()) > 1) {
			s.Fail()
		}
	})
}

func TestNoTightLoopOfDatagrams(t *testing.T) {
	for status := wire.Ready; status <= wire.Renew+1; status++ {
		playDatagrams(t, status.String(), func(s *scenario) {
			var sent atomic.Int32
			s.Script = func(c *gw.Conn) bool {
				sent.Add(1)
				if c.Kind != wire.Keys {
					respond(c, status)
				}
				return c.Kind != wire.Keys
			}
			s.start()
			s.at(-10)
			ctx, cancel := context.WithTimeout(s.Context(), 10*gw.Period)
			defer cancel()
			deliver(ctx, s.c, 1)

			if sent.Load() > 160 || len(s.Dials()) > 46 {
				s.Errorf("%d frames and %d dials in ten rounds", sent.Load(), len(s.Dials()))
			}
		})
	}
}

// Round 1 ends just before round 2's first claim can be due.
func TestAnOutcomeSetsOffNothingAtOnce(t *testing.T) {
	playBoth(t, "another round's claim waits", func(s *scenario) {
		ends := s.Net.Deadline(2).Add(gw.Latency - time.Millisecond)
		s.Takes = func(round uint64) (time.Duration, bool) {
			return ends.Sub(s.Net.Deadline(round)) + time.Duration(round-1)*10*time.Second, false
		}
		s.after(20, func() { deliver(s.Context(), s.c, 2) })
		s.wantOutcome(-10, wire.Replied, 2*gw.Period)
		time.Sleep(gw.Period / 10)

		claims := s.Claims()
		next := slices.IndexFunc(claims, func(e gw.Event) bool { return !e.At.Before(ends) })
		if got := claims[next].At.Sub(ends); got != gw.Period/20 {
			s.Errorf("a claim left %v after an outcome", got)
		}
	})
}

// A clock may have been set since a gateway disputed it, and no upload shows that during a stall.
func TestADisputeAboutTheClockLapsesUnlessItIsRepeated(t *testing.T) {
	playDatagrams(t, "stalled", func(s *scenario) {
		s.Announced = func(uint64) bool { return false }
		s.Script = func(c *gw.Conn) bool {
			if c.Round == 1 {
				c.SayOpen(100)
			}
			return c.Round == 1
		}
		s.start()
		if s.c.Route(s.Context(), 1); !s.c.Status().ClockWrong {
			s.Error("the clock was not suspected")
		}
		if s.at(100); s.c.Status().ClockWrong {
			s.Error("the clock is still blamed")
		}
	})
}

func TestAWrongClockIsNoticed(t *testing.T) {
	playBoth(t, "ahead", func(s *scenario) {
		s.Announced = func(round uint64) bool { return round == 1 }
		s.Script = func(c *gw.Conn) bool { c.SayOpen(1); return true }
		s.start()
		s.at(100)
		if _, err := s.c.Route(s.Context(), 5); err != session.ErrMissed || !s.c.Status().ClockWrong || s.c.Status().Signed != 1 {
			s.Errorf("got %v, %+v", err, s.c.Status())
		}
	})
}

func TestAClientThatTheShareLeavesOutGetsNoRoute(t *testing.T) {
	playBoth(t, "a share of a half", func(s *scenario) {
		const rounds = 200
		var serial atomic.Uint64
		s.Amend = func(c *gw.Conn, a *wire.Answer) {
			serial.Store(uint64(c.Serial()))
			a.Share = 127
		}
		s.start()
		for round := uint64(1); round <= rounds; round++ {
			s.at(float64(round)*30 - 45)
			_, err := s.c.Route(s.Context(), round)
			if draw := ticket.Serial(serial.Load()).Draw(round); (err == nil) != (draw <= 127) && len(s.handshakes()) == 1 {
				s.Fatalf("round %d: with a draw of %d it got %v", round, draw, err)
			}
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

// Three lost claims count as congestion. Its next upload is too late for a repeat, and only the responses are lost.
func TestOneLostAnswerDoesNotMakeACongestedClientWaitAPeriod(t *testing.T) {
	playDatagrams(t, "a late upload", func(s *scenario) {
		s.Script = func(c *gw.Conn) bool {
			if c.Kind == wire.Upload {
				s.Take(c.Request)
			}
			if c.Kind == wire.Upload && c.Round == 1 {
				c.Answer(wire.Accepted)
			}
			lost := c.Round == 1 && time.Since(s.Net.Deadline(1)) < gw.Period/4
			return c.Kind != wire.Keys && (lost || (c.Round == 2 && time.Since(s.Net.Deadline(2)) < gw.Latency))
		}
		s.wantOutcome(-10, wire.Replied, gw.Period/2)

		s.at(29.9)
		out, err := deliver(s.Context(), s.c, 2)
		if took := time.Since(s.Net.Deadline(2)); out.Status != wire.Replied || took > gw.Period/2 {
			s.Errorf("got %v, %v after %v", out.Status, err, took)
		}
	})
}
