package sim

import (
	"context"
	"crypto/rand"
	mrand "math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

const (
	smallCapacity = 48
	floodPrefixes = 2
)

// Promise: no round exceeds what the gateways may admit, and a flood from a few address prefixes
// displaces no client elsewhere. These are the ordinary schedules, with a flood of twice the
// capacity, which brings some gateways to a draw.
func TestFloodSchedules(t *testing.T) {
	effort.SkipUnlessFull(t)
	testSchedules(t, *schedules/3, withFlood(2))
}

// With a flood of five times the capacity, every gateway holds a draw in every round.
func TestLargeFloodSchedules(t *testing.T) {
	effort.SkipUnlessFull(t)
	testSchedules(t, *schedules/3, withFlood(5))
}

func withFlood(timesCapacity int) func(seed uint64) schedule {
	return func(seed uint64) schedule {
		s := newSchedule(seed)
		s.capacity = smallCapacity
		s.flood = timesCapacity * s.capacity
		s.gateways.connections = 1000
		return s
	}
}

// floods reports whether a client is one of a flood's.
func (w *world) floods(client int) bool { return w.flooded && client >= len(mailboxes) }

func (w *world) noteAdmission(client, gateway int, round uint64) {
	at := [2]int{int(round), gateway}
	if w.admitted[at] == nil {
		w.admitted[at] = map[int]bool{}
	}
	w.admitted[at][client] = true
}

// checkCapacity holds each gateway to two quotas, and a third for uploads on streams, which a silent one lends to the others. It allows
// for gateways that restarted, since each then starts to count again.
func (w *world) checkCapacity(round uint64) {
	edition := w.net.At(round)
	quota := edition.GatewayQuota()
	intake, _ := record.Intake.Decode(w.value(1, round, string(record.Intake))) // a round may have none
	left := len(edition.Serving(1, netconf.Gateway)) - len(intake.Silent)
	if len(intake.Silent) > 0 && (left == 0 || left >= edition.Positions[0].GatewaysNeeded()) {
		w.violate("round %d: the gateways %v lend their quotas, although %d are left", round, intake.Silent, left)
		return
	}
	borrowed := quota * len(intake.Silent) / left
	most := 0
	for gateway := range edition.Nodes(1, netconf.Gateway) {
		at := [2]int{int(round), gateway}
		runs := 1 + w.gatewayStarts[at]
		streamed := 0
		for client := range w.admitted[at] {
			if w.streamed[[2]int{int(round), client}] {
				streamed++
			}
		}
		limit := (2*quota+borrowed)*runs + min(streamed, quota*runs)
		if slices.Contains(intake.Silent, gateway) {
			limit = 2 * quota * runs
		}
		if len(w.admitted[at]) > limit {
			w.violate("round %d: gateway %d accepted %d onions, and may admit %d", round, gateway, len(w.admitted[at]), limit)
		}
		most += 3 * quota * runs
	}

	included := 0
	for at, u := range w.uploads {
		if uint64(at[0]) == round && u.outcome != nil && u.outcome.Status == wire.Replied {
			included++
		}
	}
	if included > most {
		w.violate("round %d had %d onions, and the gateways may admit %d", round, included, most)
	}
}

// checkRefusal checks a refusal when a client receives it. Only a flood's own clients lose a
// draw. Another can be refused as full only if it comes after the last one, which
// checkUpload covers.
func (w *world) checkRefusal(client int, round uint64, status wire.Status) {
	beforeLastDraw := time.Now().Before(w.net.LastDraw(round))
	if status == wire.Full && !w.floods(client) && (beforeLastDraw || !w.flooded) {
		w.violate("round %d: client %d was refused as full", round, client)
	}
}

// Promise: without a flood, every upload that is on time gets in, whatever happens to the gateways.
// The network has as many clients as its capacity, and they all share one address prefix.
func TestNobodyIsRefusedWithoutAFlood(t *testing.T) {
	effort.SkipUnlessFull(t)
	for name, event := range gatewayEvents {
		if !effort.Full && name != "each restarts in turn" {
			continue // each takes about 3 s
		}
		for seed := range uint64(max(*schedules/20, 1)) {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				bubble.Test(t, func(t *testing.T) { testNobodyIsRefused(t, *firstSeed+seed, event) })
			})
		}
	}
}

// steadyRounds is long enough to leave a drained gateway, or to outlast a revocation's grace.
const steadyRounds = 4 + core.MoveRounds

// gatewayEvents happen to a network of three gateways, from the first deadline on.
var gatewayEvents = map[string]func(w *world, r *mrand.Rand){
	"each restarts in turn": func(w *world, r *mrand.Rand) {
		for round := 2; round <= steadyRounds; round++ {
			at := time.Duration(round)*period - between(r, 0, period/2)
			w.inject(fault{what: "kill", who: gatewayID(round % 3), at: at, until: at + between(r, 0, period/3), disk: "kept"})
		}
	},
	"one dies, returns, and another hangs": func(w *world, r *mrand.Rand) {
		w.inject(fault{what: "power loss", who: gatewayID(0), at: between(r, period, 2*period), until: 4 * period, disk: "empty"})
		w.inject(fault{what: "pause", who: gatewayID(1), at: between(r, 5*period, 6*period), until: (steadyRounds + 1) * period})
	},
	"one is drained and stopped": func(w *world, r *mrand.Rand) {
		w.publish(4, func(c *netconf.Configuration) { c.Positions[0].Gateways[0].Drained = true })
		w.each(w.inform)
		w.sleepUntil(between(r, 3*period, steadyRounds*period))
		w.change(func() { w.stop(w.nodes[gatewayID(0)[0]]) })
	},
	"two are added, and an old one dies": func(w *world, r *mrand.Rand) {
		w.publish(4, func(c *netconf.Configuration) {
			c.Positions[0].Gateways = append(c.Positions[0].Gateways, netconf.Node{Address: "added0:1"}, netconf.Node{Address: "added1:1"})
		})
		w.each(w.inform)
		w.sleepUntil(between(r, 3*period, 5*period))
		w.change(func() { w.stop(w.nodes[gatewayID(0)[0]]) })
	},
	"a key is revoked": func(w *world, r *mrand.Rand) {
		w.sleepUntil(between(r, period, 2*period))
		root := w.founders.Authorities[0]
		stolen := nt.Must(nt.Issue(root, gatewayID(0)[0], time.Now(), time.Hour))
		revocation := root.Revoke(stolen.Leaf, time.Now())
		w.each(func(n *node) {
			w.after(w.upTo(2*time.Second), func() { n.net.Revoke(revocation) })
		})

		w.sleepUntil(steadyRounds * period)
		w.do(func() {
			for client := range smallCapacity {
				if !strings.Contains(strings.Join(w.frames[client], "\n"), "renew") {
					w.violate("client %d was never told to renew, so the scenario shows nothing", client)
				}
			}
		})
	},
}

func gatewayID(index int) []netconf.ID {
	return []netconf.ID{{Position: 1, Role: netconf.Gateway, Index: index}}
}

func testNobodyIsRefused(t *testing.T, seed uint64, event func(*world, *mrand.Rand)) {
	ctx, cancel := context.WithCancel(t.Context())
	w := newWorld(ctx, schedule{
		seed: seed, capacity: smallCapacity, machines: [3]int{3, 3, 3}, shards: [3]int{2, 2, 2},
		datagrams: datagramFaults{duplicate: 10, replay: 10},
	})
	r := mrand.New(mrand.NewPCG(seed, 0))
	for client := range smallCapacity {
		w.startSteadyClient(client, r)
	}
	w.running.Go(func() {
		w.sleepUntil(period)
		event(w, r)
	})

	w.sleepUntil(steadyRounds*period + period/2)
	w.do(func() {
		for round := 1; round <= steadyRounds; round++ {
			for client := range smallCapacity {
				if u := w.uploads[[2]int{round, client}]; u == nil || u.told.IsZero() || u.outcome.Status != wire.Replied {
					w.violate("seed %d, round %d: client %d did not get in\n%s", seed, round, client, strings.Join(w.frames[client], "\n"))
				}
			}
		}
	})
	w.finish(t, cancel)
}

// startSteadyClient starts a client that asks for keys and uploads when a line would. Half of
// these use datagrams. Like real clients, they learn of editions only from the gateways.
func (w *world) startSteadyClient(client int, r *mrand.Rand) {
	cfg := session.Config{Net: nt.Must(netconf.Parse(w.net.Text())), Gateway: -1, Seed: r.Uint64()}
	c := w.newSession(w.observed(cfg, client), client%2 == 0)
	w.running.Go(func() { c.Run(w.ctx) })

	early := between(r, period*15/100, period/2)
	for round := uint64(1); round <= steadyRounds; round++ {
		w.running.Go(func() {
			sendAt := time.Duration(round)*period - early
			w.sleepUntil(sendAt - period*6/20)
			route, err := c.Route(w.ctx, round)
			if err != nil {
				return
			}

			w.sleepUntil(sendAt)
			var core onion.Core
			rand.Read(core[:])
			u := &upload{parcel: w.wrap(c, route, &core, rand.Reader)}
			w.do(func() { w.uploads[[2]int{int(round), client}] = u })
			if outcome, err := u.deliver(w.ctx, c, round); err == nil {
				w.do(func() { w.delivered(round, u, outcome) })
			}
		})
	}
}

// Four gateways of five are down, and the network has as many clients as its capacity.
func TestTheLastGatewayHasRoomForEverybody(t *testing.T) {
	effort.SkipUnlessFull(t)
	const gateways, round = 5, 4
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, capacity: smallCapacity, machines: [3]int{gateways, 3, 3}, shards: [3]int{2, 2, 2}})
		defer w.finish(t, cancel)
		w.sleepUntil(period)
		for gateway := 1; gateway < gateways; gateway++ {
			w.change(func() { w.stop(w.nodes[gatewayID(gateway)[0]]) })
		}
		if got := w.knockAndCount(round, smallCapacity); got != smallCapacity {
			t.Errorf("the round took %d of %d uploads", got, smallCapacity)
		}
	})
}
