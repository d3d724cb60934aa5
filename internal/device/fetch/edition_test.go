package fetch_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/device/session/core"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// withOwnNetwork gives the scenario's session a Network that only gateways can bring up to date.
func (s *scenario) withOwnNetwork() *netconf.Network {
	n := nt.Must(netconf.Parse(s.Net.Text()))
	s.c = newSession(s.World, n, 0, s.datagrams)
	return n
}

// everyRound sends late in each window, and fails unless all are answered.
func everyRound(t *testing.T, n *netconf.Network, c *session.Session, from, to uint64) {
	for round := from; round <= to; round++ {
		time.Sleep(time.Until(n.Opens(round).Add(gw.Period * 4 / 5)))
		_, err := c.Route(t.Context(), round)
		if out, err2 := c.Deliver(t.Context(), round, &onion.Onion{byte(round)}); err != nil || err2 != nil || out.Status != wire.Replied {
			t.Errorf("round %d: %v, %v, %v", round, out.Status, err, err2)
		}
	}
}

func TestClientsSpreadOverAnEditionsGateways(t *testing.T) {
	t.Run("over TLS", func(t *testing.T) { testSpread(t, false) })
	t.Run("by datagram", func(t *testing.T) { testSpread(t, true) })
}

func testSpread(t *testing.T, datagrams bool) {
	bubble.Test(t, func(t *testing.T) {
		const clients, from = 60, 6
		w := gw.New(t, 3)
		var all []*session.Session
		var sending sync.WaitGroup
		for i := range clients {
			n := nt.Must(netconf.Parse(w.Net.Text()))
			c := newSession(w, n, i%3, datagrams)
			all = append(all, c)
			go c.Run(t.Context())
			sending.Go(func() { everyRound(t, n, c, 1, from+core.MoveRounds) })
		}
		time.Sleep(time.Second)
		w.Publish(from, func(d *netconf.Configuration) {
			d.Positions[0].Gateways[0].Drained = true
			d.Positions[0].Gateways = append(d.Positions[0].Gateways, netconf.Node{Address: "new:443"})
			d.Positions[1].SigningKey = w.NewSigningKey()
		})
		sending.Wait()

		var held [4]int
		for i, c := range all {
			g := c.Status().Gateway
			if held[g]++; !datagrams && i%3 != 0 && g != i%3 && g != 3 {
				t.Errorf("a client went from gateway %d to %d for nothing", i%3, g)
			}
		}
		if held[0] > 0 || slices.Min(held[1:]) < 4 { // 20 each, give or take 3.7
			t.Errorf("the gateways hold %v", held)
		}
		if datagrams {
			checkEditionHandshakes(t, w, clients, from)
			return
		}

		rounds := map[uint64]bool{}
		for _, e := range w.Dials()[clients:] {
			round := w.Net.RoundAt(e.At)
			if rounds[round] = true; round < from || e.At.Sub(w.Net.Opens(round)) < gw.Period/4 || e.At.Sub(w.Net.Opens(round)) > gw.Period*7/20 {
				t.Errorf("a move %v into round %d", e.At.Sub(w.Net.Opens(round)), round)
			}
		}
		if moves := len(w.Dials()) - clients; len(rounds) < 3 || moves > clients {
			t.Errorf("%d moves in %d rounds", moves, len(rounds))
		}

		// A move causes no claim. The only ones are each client's check that its gateway is alive.
		claims := map[uint64]int{}
		for _, e := range gw.Seen[wire.Claim](w) {
			round := e.Frame.(wire.Claim).Round
			claims[round]++
			if late := e.At.Sub(w.Net.Deadline(round)); late < gw.AskAfter/8 || late > gw.AskAfter/2 || claims[round] > clients {
				t.Errorf("claim %d of round %d came %v after the deadline", claims[round], round, late)
			}
		}
	})
}

// checkEditionHandshakes checks that each datagram client fetched an edition with one
// handshake, before its first round was planned, and that they did not all come at once.
func checkEditionHandshakes(t *testing.T, w *gw.World, clients int, from uint64) {
	dials := w.Dials()[clients:]
	if len(dials) != clients {
		t.Fatalf("%d clients made %d handshakes", clients, len(dials))
	}
	first, last := dials[0].At, dials[len(dials)-1].At
	if last.After(w.Net.Plan(from).Add(gw.Period/20)) || last.Sub(first) < gw.Period {
		t.Errorf("the handshakes came from %v to %v", first.Sub(w.Net.Genesis), last.Sub(w.Net.Genesis))
	}
}

func TestFollowingEditions(t *testing.T) {
	playBoth(t, "a drained gateway is left even if every round is slow", func(s *scenario) {
		s.Takes = func(uint64) (time.Duration, bool) { return gw.Period / 2, false }
		s.withOwnNetwork()
		s.Publish(2, func(d *netconf.Configuration) { d.Positions[0].Gateways[0].Drained = true })
		s.start()
		if everyRound(s.T, s.Net, s.c, 1, 3+2*core.MoveRounds); s.c.Status().Gateway == 0 {
			s.Error("it stayed")
		}
	})
	playBoth(t, "after weeks, one known gateway is enough, even a drained one", func(s *scenario) {
		s.Publish(2, func(d *netconf.Configuration) { d.Positions[0].Gateways[2].Drained = true })
		n := s.withOwnNetwork()
		for range 3 {
			time.Sleep(7 * 24 * time.Hour)
			s.Publish(s.Net.RoundAt(time.Now())+1, func(d *netconf.Configuration) {
				d.Positions[0].Gateways = []netconf.Node{{}, {}, d.Positions[0].Gateways[2], {Address: "new:443"}}
				d.Positions[0].SigningKey = s.NewSigningKey()
			})
		}
		time.Sleep(2 * gw.Period)
		s.start()
		open := n.RoundAt(time.Now())
		if everyRound(s.T, s.Net, s.c, open+1, open+core.MoveRounds+2); s.c.Status().Gateway != 3 || !bytes.Equal(n.Text(), s.Net.Text()) {
			s.Errorf("at gateway %d with edition %d", s.c.Status().Gateway, n.Newest().Edition)
		}
	})
	play(t, "boards on both sides of a change in shards", func(s *scenario) {
		n := s.withOwnNetwork()
		s.Publish(2, func(d *netconf.Configuration) { d.Positions[0].Shards = 5 })
		r := session.NewReader(n, session.TLS(n, s.Dial))
		for _, round := range []uint64{2, 1, 3} {
			if _, err := r.Read(s.Context(), round); err != nil || len(s.Dials()) != 1 {
				s.Errorf("round %d: %v, after %d dials", round, err, len(s.Dials()))
			}
		}
	})
}

// Whatever a gateway sends as a description, the client keeps the one that it has,
// and shows nothing: else the gateway could find out which that is.
func TestABadEditionChangesNothing(t *testing.T) {
	other, f := nt.Found()
	for name, text := range map[string]func(*scenario) []byte{
		"an old one under a new number": func(s *scenario) []byte { return s.Net.Text() },
		"unsigned":                      func(s *scenario) []byte { return nt.Must(s.Net.Newest().Next(9, time.Now()).Marshal()) },
		"another network's":             func(*scenario) []byte { return nt.Must(nt.Sign(other.Newest().Next(9, time.Now()), f).Marshal()) },
		"a bomb":                        func(*scenario) []byte { return make([]byte, 1<<20+1) },
	} {
		play(t, name, func(s *scenario) {
			n, frames := s.withOwnNetwork(), bytes.NewReader(nt.Must(wire.Pack(7, text(s))))
			s.Greet = func(c *gw.Conn) bool {
				for frames.Len() > 0 {
					c.Send(nt.Must(wire.Read(frames)))
				}
				return false
			}
			s.wantOutcome(-10, wire.Replied, gw.Latency)
			if s.wantSeen(1, 1, 0); !bytes.Equal(n.Text(), s.Net.Text()) {
				s.Error("it was taken up")
			}
		})
	}
}
