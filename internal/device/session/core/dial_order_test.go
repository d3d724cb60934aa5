package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// hangingDials plays a client that is owed an outcome and loses every datagram. Its connection to gateway 0
// ends at the given time, and from then on every dial times out. It returns the gateways of those dials.
func hangingDials(n *netconf.Network, seed uint64, ends time.Time, dials int) (dialed []int) {
	c := &client{Machine: core.New(core.Config{Net: n, Seed: seed}, n.Genesis), now: n.Genesis}
	c.connect()
	c.Deliver(c.now, 1, &anOnion)
	c.answer(c.until(core.Write), wire.Accepted{Round: 1})

	var link uint8
	for len(dialed) < dials {
		switch a := c.Next(c.now); {
		case a.Kind == core.Dial:
			dialed = append(dialed, a.Gateway)
			link = a.Link
			ends = a.Until
		case a.Kind != core.Wait:
		case !ends.IsZero() && !a.Until.Before(ends):
			c.now = ends
			c.Disconnected(c.now, link)
			ends = time.Time{}
		default:
			c.now = a.Until
		}
	}
	return dialed
}

// A dial that times out doubles the next one's timeout, so a client that went back to a hung gateway
// before it had tried the others could miss a healthy one until its reply had expired.
func TestLostDatagramsDoNotKeepAClientFromDialingEachGatewayInTurn(t *testing.T) {
	for gateways := 2; gateways <= 5; gateways++ {
		n := network(gateways)
		for _, lasts := range []time.Duration{n.Period / 100, n.Period / 2} {
			const clients = 100
			wentBack := 0
			for seed := range uint64(clients) {
				used := append([]int{0}, hangingDials(n, seed, n.Genesis.Add(lasts), gateways)...)
				if lasts < time.Second { // it has yet to find that datagrams are blocked, so its first dial may go anywhere
					used = used[1:]
				}
				if len(slices.Compact(slices.Sorted(slices.Values(used[:gateways])))) < gateways {
					wentBack++
				}
			}
			// One client in 32 draws a new order in each round, and these dials take up to eight rounds.
			if wentBack > clients/4 {
				t.Errorf("after a connection of %v, %d of %d clients went back to one of %d gateways too soon", lasts, wentBack, clients, gateways)
			}
		}
	}
}

// The path loses long datagrams, and every gateway hangs but one, which answers datagrams and refuses connections.
// So the first gateway in the order is nearly always one that hangs.
func TestCopiesOfAClaimReachTheOneGatewayThatAnswers(t *testing.T) {
	for gateways := 2; gateways <= 5; gateways++ {
		n := network(gateways)
		for seed := range uint64(40) {
			healthy := 1 + int(seed)%(gateways-1)
			c := &client{Machine: core.New(core.Config{Net: n, Seed: seed}, n.Genesis), now: n.Genesis}
			c.connect()
			c.Deliver(c.now, 1, &anOnion)
			c.answer(c.until(core.Write), wire.Accepted{Round: 1})

			var dial core.Action
			ended := 0
			for ended == 0 && c.now.Before(n.Deadline(netconf.RecentRounds)) {
				switch a := c.Next(c.now); {
				case a.Kind == core.Dial && a.Gateway == healthy:
					c.Disconnected(c.now, a.Link)
				case a.Kind == core.Dial:
					dial = a
				case a.Kind == core.Send && a.Gateway == healthy:
					if _, isClaim := c.Frame(a).(wire.Claim); isClaim {
						ended += c.take(c.seal(a, nil).answer(wire.Outcome{Round: 1, Status: wire.Replied}))
					}
				case a.Kind != core.Wait:
				case dial.Kind == core.Dial && !a.Until.Before(dial.Until):
					c.now = dial.Until
					c.Disconnected(c.now, dial.Link)
					dial = core.Action{}
				default:
					c.now = a.Until
				}
			}
			if ended == 0 {
				t.Errorf("with %d gateways and seed %d, no Claim reached gateway %d in time", gateways, seed, healthy)
			}
		}
	}
}
