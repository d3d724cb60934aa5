package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// datagramsReturn plays a client that sends in every round. It uses TLS, because datagrams are blocked, until
// the fault's round opens. Then its connection ends and datagrams work, but the gateways below firstHealthy
// hang, and the others refuse connections. It returns the rounds that included the client's onion.
func datagramsReturn(n *netconf.Network, seed uint64, firstHealthy int, fault, last uint64) map[uint64]bool {
	c := &client{Machine: core.New(core.Config{Net: n, Seed: seed}, n.Genesis), now: n.Genesis}
	included, announced := map[uint64]bool{}, map[uint64]bool{}
	announce := func(round uint64) (a wire.Announce) {
		announced[round] = true
		a.Keys.Round = round
		return a
	}
	answer := func(a core.Action) {
		_, isPoll := c.Frame(a).(wire.Poll)
		_, isUpload := c.Frame(a).(wire.Upload)
		switch {
		case isPoll:
			c.answer(a, announce(a.Round))
		case !c.now.Before(n.Deadline(a.Round)) && included[a.Round]:
			c.answer(a, wire.Outcome{Round: a.Round, Status: wire.Replied})
		case !c.now.Before(n.Deadline(a.Round)):
			c.answer(a, wire.Outcome{Round: a.Round, Status: wire.NotIncluded})
		case isUpload:
			included[a.Round] = true
			c.answer(a, wire.Accepted{Round: a.Round}, announce(a.Round+1))
		}
	}

	var hasKeys bool
	var dial core.Action
	for ; c.now.Before(n.Deadline(last)); c.now = c.now.Add(n.Period / 40) {
		open := n.RoundAt(c.now)
		// As a line does, it asks for missing keys 0.3 periods before its upload, and waits half of that for them.
		switch untilUpload := n.Opens(open).Add(n.Period * 3 / 4).Sub(c.now); {
		case untilUpload == n.Period*6/20 && !announced[open]:
			c.Want(c.now, open)
		case untilUpload == n.Period*3/20:
			hasKeys = announced[open]
		case untilUpload == 0 && hasKeys:
			c.Deliver(c.now, open, &anOnion)
		}
		if dial.Kind == core.Dial && !c.now.Before(dial.Until) {
			c.Disconnected(c.now, dial.Link)
			dial = core.Action{}
		}
		if c.now.Equal(n.Opens(fault)) {
			c.Disconnected(c.now, 0)
			c.Disconnected(c.now, 1)
		}

		for a := c.Next(c.now); a.Kind != core.Wait; a = c.Next(c.now) {
			healthy := a.Gateway >= firstHealthy
			switch {
			case a.Kind == core.Dial && open < fault:
				c.Connected(c.now)
				c.Receive(c.now, &core.Source{Stream: true, Link: a.Link}, c.newTicket())
			case a.Kind == core.Dial && healthy:
				c.Disconnected(c.now, a.Link)
			case a.Kind == core.Dial:
				dial = a
			case a.Kind == core.HangUp && a.Link == dial.Link:
				dial = core.Action{}
			case a.Kind == core.Write && open < fault, a.Kind == core.Send && open >= fault && healthy:
				answer(a)
			}
		}
	}
	return included
}

// This is what the fix of bug 187 costs. Every request starts at the gateway at which a dial hangs, and reaches
// a healthy one too late for its round. The probe, whose answer would end that, stops after three gateways.
func TestBugAClientSoonUsesAGatewayThatAnswersItsDatagramsAgain(t *testing.T) {
	const clients, fault, rounds = 40, 8, 30
	genesis := time.Now().Truncate(time.Second)
	d := gw.Describe(6, genesis)
	d.Period = 2 * time.Second
	n, _, err := nt.Fresh(d, genesis)
	if err != nil {
		t.Fatal(err)
	}

	var failure error
	for seed := range uint64(clients) {
		included := datagramsReturn(n, seed, 4, fault, fault+rounds-1)
		if !included[fault-1] {
			t.Fatalf("with seed %d, the client was not served before the fault", seed)
		}
		lost := 0
		for round := range uint64(rounds) {
			if !included[fault+round] {
				lost++
			}
		}
		if lost > rounds/2 {
			failure = fmt.Errorf("with seed %d, the client lost %d of %d rounds", seed, lost, rounds)
		}
	}
	knownbug.FailsWith(t, failure)
}
