package session_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/device/session/core"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// withOwnNetwork gives the scenario's session a Network that only gateways can bring up to date.
func (s *scenario) withOwnNetwork() *netconf.Network {
	n := nt.Must(netconf.Parse(s.Net.Text()))
	s.c = newSession(s.Name(), s.World, n, 0, s.datagrams)
	return n
}

// everyRound sends late in each window, and fails unless all are answered.
func everyRound(t *testing.T, n *netconf.Network, c *session.Session, from, to uint64) {
	for round := from; round <= to; round++ {
		time.Sleep(time.Until(n.Opens(round).Add(gw.Period * 4 / 5)))
		_, err := c.Route(t.Context(), round)
		if out, err2 := deliver(t.Context(), c, round); err != nil || err2 != nil || out.Status != wire.Replied {
			t.Errorf("round %d: %v, %v, %v", round, out.Status, err, err2)
		}
	}
}

func TestClientsSpreadOverAnEditionsGateways(t *testing.T) {
	effort.SkipUnlessFull(t)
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
			c := newSession(fmt.Sprint(i), w, n, i%3, datagrams)
			all = append(all, c)
			go c.Run(t.Context())
			sending.Go(func() { everyRound(t, n, c, 1, from+core.MoveRounds+1) })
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
			if held[g]++; i%3 != 0 && g != i%3 && g != 3 {
				t.Errorf("a client went from gateway %d to %d for nothing", i%3, g)
			}
		}
		if held[0] > 0 || slices.Min(held[1:]) < 4 { // 20 each, give or take 3.7
			t.Errorf("the gateways hold %v", held)
		}

		// The clients do not all move at once, and a move causes one claim at most.
		moves := w.Dials()
		if datagrams {
			return
		}
		rounds := map[uint64]bool{}
		for _, e := range moves[clients:] {
			rounds[w.Net.RoundAt(e.At)] = true
		}
		if len(rounds) < 3 || rounds[from-1] || len(moves) > 2*clients || len(w.Claims()) > len(moves)-clients {
			t.Errorf("%d moves in the rounds %v, and %d claims", len(moves)-clients, rounds, len(w.Claims()))
		}
	})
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
	for name, resets := range map[string]bool{"resets": true, "swallows": false} {
		play(t, "through a firewall that "+name+" all but TLS", func(s *scenario) {
			n := nt.Must(netconf.Parse(s.Net.Text()))
			dial := func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := s.Dial(ctx, network, address)
				return onlyTLS{conn, resets}, err
			}
			s.c = session.New(session.Config{Net: n, Dial: session.TLS(n, dial), Files: fetch.Plain(n, dial), Seed: 1})
			s.Publish(20, func(*netconf.Configuration) {})
			s.start()
			if s.at(map[bool]float64{true: 30, false: 70}[resets]); n.Newest().Edition != 2 { // a swallowed request has 40 s
				s.Error("it lacks the edition")
			}
		})
	}
}

type onlyTLS struct {
	net.Conn
	resets bool
}

func (c onlyTLS) Write(b []byte) (int, error) {
	switch {
	case !bytes.HasPrefix(b, []byte("GET ")):
	case c.resets:
		c.Close()
	default:
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func TestATLSClientLeavesARevokedGateway(t *testing.T) {
	play(t, "learned from another gateway", func(s *scenario) {
		s.Revoke(0)
		s.Set(0, gw.Down)
		s.after(20, func() { s.Set(0, gw.Up) })
		s.start()
		everyRound(s.T, s.Net, s.c, 1, 10)
		if slices.ContainsFunc(s.Seen(core.Greeting), func(e gw.Event) bool { return e.Gateway == 0 }) || len(s.Dials()) < 3 {
			s.Errorf("it greeted the revoked gateway, or never tried it: %v", s.Dials())
		}
	})
	play(t, "learned from itself", func(s *scenario) {
		s.Revoke(0)
		s.start()
		if everyRound(s.T, s.Net, s.c, 1, 3); s.c.Status().Gateway == 0 {
			s.Error("it stayed")
		}
	})
}

// Promises P70 and P84. The first Welcome's statement is under a key that the client gets only afterwards.
func TestAClientLearnsOfARevocationUnderANewSigningKey(t *testing.T) {
	playBoth(t, "from the first edition", func(s *scenario) {
		n := s.withOwnNetwork()
		s.Revoke(1)
		s.Publish(2, func(d *netconf.Configuration) { d.Positions[0].SigningKey = s.NewSigningKey() })
		time.Sleep(2 * gw.Period)
		s.Set(1, gw.Paused)
		s.Set(2, gw.Paused)
		s.start()
		time.Sleep(gw.Period)
		s.Set(1, gw.Up)

		ctx, cancel := context.WithTimeout(s.Context(), time.Second)
		defer cancel()
		for gateway := range 2 {
			if _, err := session.TLS(n, s.Dial)(ctx, gateway); (err != nil) != (gateway == 1) {
				s.Errorf("a dial of gateway %d ended with %v", gateway, err)
			}
		}
	})
}

// Promises P71 and P73. Until the edition begins, either machine may be the one that runs.
func TestAMovedGatewayIsFoundBeforeItsEditionBegins(t *testing.T) {
	const moved = "moved:443"
	move := func(s *scenario) {
		s.Publish(1000, func(d *netconf.Configuration) { d.Positions[0].Gateways[0].Address = moved })
		s.Set(1, gw.Down)
		s.Set(2, gw.Down)
	}
	playBoth(t, "on its new machine", func(s *scenario) {
		move(s)
		s.start()
		everyRound(s.T, s.Net, s.c, 1, 3)
	})
	play(t, "behind a slow proxy", func(s *scenario) {
		move(s)
		slow := func(ctx context.Context, network, address string) (net.Conn, error) {
			if !sleep.For(ctx, 22*time.Second) {
				return nil, ctx.Err()
			}
			return s.Dial(ctx, network, address)
		}
		if _, err := fetch.Edition(s.Context(), s.Net, fetch.Plain(s.Net, slow), 0); err != nil {
			s.Error(err)
		}
	})
	play(t, "on its old machine", func(s *scenario) {
		move(s)
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			switch address {
			case moved:
				<-ctx.Done()
				return nil, ctx.Err()
			case "gateway0:443":
				address = moved // the scripted gateways know only the newest edition
			}
			return s.Dial(ctx, network, address)
		}
		s.c = session.New(session.Config{Net: s.Net, Dial: session.TLS(s.Net, dial), Seed: 1})
		s.start()
		everyRound(s.T, s.Net, s.c, 1, 3)
	})
}
