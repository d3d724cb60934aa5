package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

const perZone = 10

// inZones numbers the gateways zone by zone. Their addresses follow a format, which takes the number.
func inZones(gateways []netconf.Node, format string) {
	for g := range gateways {
		gateways[g] = netconf.Node{Address: fmt.Sprintf(format, g), Zone: fmt.Sprint("zone", g/perZone)}
	}
}

func zonedNetwork(format string) *netconf.Network {
	genesis := time.Now().Truncate(time.Second)
	d := gw.Describe(3*perZone, genesis)
	inZones(d.Positions[0].Gateways, format)
	n, _, err := nt.Fresh(d, genesis)
	return nt.Must(n, err)
}

// connectedClient has its ticket from gateway 0.
func connectedClient(n *netconf.Network, seed uint64, tlsOnly bool) *client {
	c := &client{Machine: core.New(core.Config{Net: n, TLSOnly: tlsOnly, Seed: seed}, n.Genesis), now: n.Genesis}
	if tlsOnly {
		c.connect()
	} else {
		c.useDatagrams()
	}
	return c
}

// The second format is that of gateways behind one balancer.
func TestTheHedgedClaimGoesToAnotherZone(t *testing.T) {
	for _, format := range []string{"gateway%d:443", "balancer:1%d"} {
		n := zonedNetwork(format)
		hedged := map[int]bool{}
		for seed := range uint64(300) {
			c := connectedClient(n, seed, false)
			c.Deliver(c.now, 1, &anOnion)
			upload := c.send(nil)
			c.take(upload.answer(wire.Accepted{Round: 1, AskAfterMillis: 5000}))

			hedge := c.send(nil)
			if !hedge.Hedged || hedge.Gateway/perZone == upload.Gateway/perZone {
				t.Fatalf("%s: after an upload to gateway %d it sent %+v", format, upload.Gateway, hedge.Action)
			}
			hedged[hedge.Gateway] = true
		}
		if len(hedged) != 2*perZone {
			t.Errorf("%s: the hedged Claims went to only %d gateways", format, len(hedged))
		}
	}
}

// Each client is at a gateway of the zone that falls silent, and uploads as late as a line ever does.
func TestEveryUploadLeavesASilentZoneBeforeTheDeadline(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	n := zonedNetwork("gateway%d:443")
	for _, tlsOnly := range []bool{false, true} {
		const clients = 500
		missed, stayed := 0, 0
		for seed := range uint64(clients) {
			c := connectedClient(n, seed, tlsOnly)
			c.now = n.Deadline(1).Add(-n.Period * 15 / 100)
			c.Deliver(c.now, 1, &anOnion)

			arrived := false
			for !arrived && c.now.Add(roundTrip/2).Before(n.Deadline(1)) {
				switch a := c.Next(c.now); {
				case a.Kind == core.Wait:
					c.now = a.Until
				case a.Kind == core.HangUp, a.Gateway == 0:
				case a.Gateway < perZone:
					stayed++
				case a.Kind == core.Dial:
					c.now = c.now.Add(3 * roundTrip)
					c.Connected(c.now)
					c.Receive(c.now, &core.Source{Stream: true, Link: a.Link}, c.newTicket())
				default:
					_, arrived = c.Frame(a).(wire.Upload)
				}
			}
			if !arrived {
				missed++
			}
		}
		if missed+stayed > 0 {
			t.Errorf("TLS only %v: %d of %d clients missed the round, and %d tries went to another gateway of the silent zone", tlsOnly, missed, clients, stayed)
		}
	}
}

func TestAnEditionThatOnlyNamesZonesMovesNoTLSClient(t *testing.T) {
	genesis := time.Now().Truncate(time.Second)
	n, founders, err := nt.Fresh(gw.Describe(3*perZone, genesis), genesis)
	next := nt.Must(n, err).Newest().Next(3, genesis)
	inZones(next.Positions[0].Gateways, "gateway%d:443")
	nt.Must(n.Adopt(nt.Must(nt.Sign(next, founders).Marshal())))

	c := connectedClient(n, 1, true)
	for c.now.Before(n.Deadline(3 + core.MoveRounds + 1)) {
		switch a := c.Next(c.now); a.Kind {
		case core.Wait:
			c.now = a.Until
		case core.Write:
			c.answer(a, c.newTicket())
		default:
			t.Fatalf("in round %d its action is %+v", n.RoundAt(c.now), a)
		}
	}
}
