package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// wanting plays a client that lacks every announcement until a round opens, and passes on each action.
func (c *client) wanting(n *netconf.Network, until uint64, act func(core.Action)) {
	for n.RoundAt(c.now) < until {
		next := n.RoundAt(c.now) + 1
		c.Want(c.now, next)
		if a := c.Next(c.now); a.Kind != core.Wait {
			act(a)
		} else if c.now = a.Until; c.now.After(n.Opens(next)) {
			c.now = n.Opens(next)
		}
	}
}

func busy(a core.Action) wire.Waiting { return wire.Waiting{Round: a.Round, State: wire.Busy} }

func TestAClientThatIsTurnedAwayTriesAnotherGatewayAndThenAsksLess(t *testing.T) {
	const clients = 1000
	n := network(3)
	returned := 0
	for range clients {
		c := newDatagramClient(n)
		var rounds []uint64
		var gateways []int
		c.wanting(n, 9, func(a core.Action) {
			if a.Kind != core.Send {
				t.Fatalf("it did more than poll: %+v", a)
			}
			rounds = append(rounds, a.Round)
			gateways = append(gateways, a.Gateway)
			c.answer(a, c.newTicket(), busy(a))
		})
		if !slices.Equal(rounds, []uint64{2, 2, 4, 6, 8}) || gateways[0] == gateways[1] {
			t.Fatalf("it asked for rounds %v, at gateways %v", rounds, gateways)
		}
		if len(slices.Compact(gateways)) != len(rounds) {
			returned++
		}
	}
	// A client shuffles its gateways once in 32 rounds, on average, and may then ask the same one again.
	// That happens to 60 of these clients, give or take 8.
	if returned > clients/9 {
		t.Errorf("%d of %d clients went straight back to a busy gateway", returned, clients)
	}
}

func TestOneBusyGatewayCostsADatagramClientNoRound(t *testing.T) {
	n := network(3)
	c := newDatagramClient(n)
	c.Want(c.now, 1)
	first := c.until(core.Send)
	c.answer(first, c.newTicket(), busy(first))
	second := c.until(core.Send)

	var announce wire.Announce
	announce.Keys.Round = 1
	c.answer(second, c.newTicket(), announce)
	c.Deliver(c.now, 1, &anOnion)
	if upload := c.until(core.Send); upload.Gateway == first.Gateway || upload.Gateway != second.Gateway || c.now.Sub(n.Genesis) > 2*time.Second {
		t.Errorf("it polled %d and %d, and uploaded to %d after %v", first.Gateway, second.Gateway, upload.Gateway, c.now.Sub(n.Genesis))
	}
}

func TestAReplayedBusyKeepsNoClientOutOfARound(t *testing.T) {
	c := newDatagramClient(network(3))
	c.Want(c.now, 1)
	first := c.send(nil)
	answer := first.answer(busy(first.Action))
	for range 3 {
		c.take(answer)
	}
	began := c.now
	if a := c.until(core.Send); a.Round != 1 || c.now.Sub(began) > 2*time.Second {
		t.Errorf("it asked for round %d after %v", a.Round, c.now.Sub(began))
	}
}

// Silence after Busy is most likely congestion. But UDP may have been blocked since, so that does not hold for ever.
func TestSilenceAfterBusyBringsFewPollsAndNoHandshake(t *testing.T) {
	n := network(3)
	c := newDatagramClient(n)
	answers, unanswered := 0, 0
	var dialed time.Time
	c.wanting(n, 14, func(a core.Action) {
		switch {
		case a.Kind == core.Dial && dialed.IsZero():
			dialed = c.now
		case a.Kind != core.Send:
		case answers < 2:
			answers++
			c.answer(a, c.newTicket(), busy(a))
		default:
			c.seal(a, nil)
			if n.RoundAt(c.now) <= 8 {
				unanswered++
			}
		}
	})
	if after := dialed.Sub(n.Genesis); unanswered > 6 || after < 8*gw.Period {
		t.Errorf("it sent %d unanswered polls in eight rounds, and dialed after %v", unanswered, after)
	}
}

func TestATLSClientStaysLongAtABusyGatewayAndThenLeaves(t *testing.T) {
	n := network(3)
	c := newClient(n, true)
	c.connect()
	var left uint64
	last := c.now
	c.wanting(n, 20, func(a core.Action) {
		switch {
		case left != 0:
		case a.Kind != core.Write:
			left = n.RoundAt(c.now)
		case c.now.Sub(last) >= 4*gw.Period:
			t.Fatal("the gateway would have closed the idle connection")
		default:
			last = c.now
			c.now = c.now.Add(gw.Period / 4) // far longer than its usual timeout
			if n.RoundAt(c.now) > 1 && c.Next(c.now).Kind != core.Wait {
				t.Fatal("it gave up on a slow answer")
			}
			c.answer(a, c.newTicket(), busy(a))
		}
	})
	if left < 15 || left > 17 {
		t.Errorf("it left in round %d", left)
	}
}

func TestAClientThatBusyGatewaysOweAnOutcomeAsksForNothingElse(t *testing.T) {
	n := network(3)
	c := newDatagramClient(n)
	c.now = n.Deadline(1).Add(gw.Period * 6 / 10)
	c.Claim(c.now, 1, anOnion.ID())
	first := c.until(core.Send)
	c.answer(first, busy(first))

	var last core.Action
	var answer []byte
	c.wanting(n, 6, func(a core.Action) {
		if _, ok := c.Frame(a).(wire.Claim); !ok {
			t.Fatalf("it sent %+v", c.Frame(a))
		}
		last, answer = a, c.seal(a, nil).answer(wire.Outcome{Round: 1, Status: wire.Replied})
	})
	if c.take(answer) != 1 {
		t.Fatalf("%+v brought no outcome", last)
	}
	began := c.now
	c.Want(c.now, 7)
	if a := c.until(core.Send); a.Round != 7 || c.now.Sub(began) > gw.Period/10 {
		t.Errorf("afterwards it asked for round %d, after %v", a.Round, c.now.Sub(began))
	}
}

// toldBusy returns a TLS client whose onion for round 1 a busy gateway has accepted.
func toldBusy(n *netconf.Network) *client {
	c := newClient(n, true)
	c.connect()
	c.Deliver(c.now, 1, &anOnion)
	c.answer(c.until(core.Write), wire.Accepted{Round: 1}, wire.Waiting{Round: 2, State: wire.Busy})
	return c
}

// The gateway answers nothing more for eight periods, and no handshake succeeds.
func TestATLSClientKeepsTheConnectionOnWhichABusyGatewayOwesItsOutcome(t *testing.T) {
	n := network(3)
	c := toldBusy(n)
	var claimed, dialed time.Time
	var outcome []byte
	for c.now.Before(n.Deadline(8)) {
		switch a := c.Next(c.now); {
		case a.Kind == core.Wait:
			c.now = a.Until
		case a.Kind == core.Write && claimed.IsZero():
			claimed = c.now
			outcome = c.seal(a, nil).answer(wire.Outcome{Round: 1, Status: wire.Replied})
		case a.Kind == core.Dial && dialed.IsZero():
			dialed = c.now
		case a.Kind == core.HangUp && a.Link == 0:
			t.Fatalf("it hung up %v after the deadline", c.now.Sub(n.Deadline(1)))
		}
	}
	if waited := dialed.Sub(claimed); waited < 2*gw.Period || waited > 4*gw.Period {
		t.Errorf("it dialed %v after its Claim, want two to four periods", waited)
	}
	if c.take(outcome) != 1 {
		t.Error("it did not take the outcome")
	}
}

// A gateway that is very short of processor time takes many periods to say even that it is busy.
func TestATLSClientKeepsASilentConnectionOnWhichItsOutcomeIsOwed(t *testing.T) {
	n := network(3)
	c := newClient(n, true)
	c.connect()
	c.Deliver(c.now, 1, &anOnion)
	var outcome []byte
	for c.now.Before(n.Deadline(1 + netconf.RecentRounds)) {
		switch a := c.Next(c.now); {
		case a.Kind == core.Wait:
			c.now = a.Until
		case a.Kind == core.Write:
			outcome = c.seal(a, nil).answer(wire.Outcome{Round: 1, Status: wire.Replied})
		case a.Kind == core.HangUp && a.Link == 0:
			t.Fatalf("it hung up %v after the deadline", c.now.Sub(n.Deadline(1)))
		}
	}
	if c.take(outcome) != 1 {
		t.Error("it did not take the outcome")
	}
}

// The gateway is silent for five rounds, and no handshake succeeds. Its first answers do not say that it is busy.
func TestATLSClientDoesNotLeaveAGatewayForRoundsThatClosedWhileItWasSilent(t *testing.T) {
	n := network(3)
	c := newClient(n, true)
	c.connect()
	c.Deliver(c.now, 1, &anOnion)
	for c.now.Before(n.Deadline(9)) {
		c.Want(c.now, n.RoundAt(c.now))
		switch a := c.Next(c.now); {
		case a.Kind == core.Wait:
			c.now = a.Until
		case a.Kind == core.Write && n.RoundAt(c.now) > 5:
			c.answer(a, wire.Waiting{Round: a.Round, State: wire.Slow})
		case a.Kind == core.HangUp && a.Link == 0:
			t.Fatalf("it hung up %v after the deadline: %v", c.now.Sub(n.Deadline(1)), a.Err)
		}
	}
}

// UDP has been blocked for so long that the next probe is many periods away.
func TestAClientThatKeepsASilentConnectionStillTriesDatagrams(t *testing.T) {
	const round = 200
	n := network(3)
	c := newClient(n, false)
	c.connect()
	for c.now.Before(n.Opens(round)) {
		switch a := c.Next(c.now); a.Kind {
		case core.Wait:
			c.now = a.Until
		case core.Write:
			c.answer(a, c.newTicket())
		case core.Dial:
			c.Connected(c.now)
			c.Receive(c.now, &core.Source{Stream: true, Link: a.Link}, c.newTicket())
		}
	}

	c.Deliver(c.now, round, &anOnion)
	for last := c.now; c.now.Before(n.Deadline(round + netconf.RecentRounds)); {
		c.until(core.Send)
		if gap := c.now.Sub(last); gap > 5*gw.Period {
			t.Fatalf("it sent no datagram for %v", gap)
		}
		last = c.now
	}
}

func TestATLSClientDoesNotLeaveABusyGatewayForAnsweringPollsTooLate(t *testing.T) {
	n := network(3)
	c := toldBusy(n)
	c.answer(c.until(core.Write), wire.Outcome{Round: 1, Status: wire.Replied})
	c.wanting(n, 9, func(a core.Action) {
		if a.Kind != core.Write {
			t.Fatalf("in round %d it did more than poll: %+v", n.RoundAt(c.now), a)
		}
		c.answer(a, c.newTicket())
		c.Want(c.now, n.RoundAt(c.now))
	})
}

// Going back begins by closing a connection that works.
func TestATLSClientDoesNotGoBackToItsFirstGatewayWhileGatewaysAreBusy(t *testing.T) {
	n := network(3)
	c := newClient(n, true)
	c.connect()
	c.Disconnected(c.now, 0)
	c.connect()
	c.wanting(n, 12, func(a core.Action) {
		if a.Kind != core.Write {
			t.Fatalf("in round %d it did more than poll: %+v", n.RoundAt(c.now), a)
		}
		c.answer(a, c.newTicket(), busy(a))
	})
}
