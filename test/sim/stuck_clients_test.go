package sim

import (
	"context"
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A gatewayRoundLog holds what one client was told about each round.
type gatewayRoundLog struct {
	mu   sync.Mutex
	told map[uint64]string
}

func (l *gatewayRoundLog) set(round uint64, what string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.told[round] = what
}

func (l *gatewayRoundLog) get(round uint64) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.told[round]
}

// lost counts the rounds in a range that brought no reply, by what the client has instead.
func (l *gatewayRoundLog) lost(first, last uint64) map[string]int {
	counts := map[string]int{}
	for round := first; round <= last; round++ {
		if got := l.get(round); got != wire.Replied.String() {
			counts[got]++
		}
	}
	return counts
}

// gatewayRunClient sends an onion in every round from the second on, as a line does.
func gatewayRunClient(ctx context.Context, w *world, gateway int, datagrams bool) *gatewayRoundLog {
	log := &gatewayRoundLog{told: map[uint64]string{}}
	c := w.newSession(session.Config{Gateway: gateway, Seed: 1}, datagrams)
	w.running.Go(func() { c.Run(ctx) })
	w.running.Go(func() {
		for round := uint64(2); ctx.Err() == nil; round++ {
			time.Sleep(time.Until(w.net.Opens(round).Add(period / 3)))
			route, err := c.Route(ctx, round)
			if err != nil {
				log.set(round, "no keys")
				continue
			}
			time.Sleep(time.Until(w.net.Opens(round).Add(period * 2 / 3)))

			var core onion.Core
			rand.Read(core[:])
			o := w.wrap(c, route, &core, rand.Reader)
			log.set(round, "no outcome")
			w.running.Go(func() {
				if out, err := o.deliver(ctx, c, round); err == nil {
					log.set(round, out.Status.String())
				} else if ctx.Err() == nil {
					log.set(round, err.Error())
				}
			})
		}
	})
	return log
}

// Two of position 1's seven machines, each with a worker and a gateway, lose their link to the other
// servers, as when a rack or a zone is cut off. Clients still reach them. The position keeps all its
// replicas, and every round commits. The clients of those gateways must get the reply that they are
// owed, and must take part in later rounds, since five gateways are working.
func TestClientsLeaveAGatewayThatIsCutOffWithAnotherMachine(t *testing.T) {
	effort.SkipUnlessFull(t)
	const (
		healthy, lost, alsoLost = 0, 4, 6
		first, last             = 12, 2 + netconf.RecentRounds + 2
	)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{7, 3, 3}, shards: [3]int{2, 2, 2}})
		w.sleepUntil(period / 2)
		witness := gatewayRunClient(ctx, w, healthy, false)
		victims := map[string]*gatewayRoundLog{
			"over TLS":    gatewayRunClient(ctx, w, lost, false),
			"by datagram": gatewayRunClient(ctx, w, lost, true),
		}

		// By now the onions of round 2 have been accepted.
		w.sleepUntil(2*period - period/5)
		inside := func(id netconf.ID) bool {
			return id.Position == 1 && id.Role != netconf.Replica && (id.Index == lost || id.Index == alsoLost)
		}
		w.change(func() {
			w.cuts[&cut{func(from, to netconf.ID) bool {
				return from.Position > 0 && to.Position > 0 && inside(from) != inside(to)
			}}] = true
		})
		w.sleepUntil(last*period + period/2)

		replied := wire.Replied.String()
		for round := uint64(2); round <= last; round++ {
			if got := witness.get(round); got != replied {
				t.Errorf("round %d did not commit, so the test shows nothing: %s", round, got)
			}
		}
		for transport, log := range victims {
			if got := log.get(2); got != replied {
				t.Errorf("%s: round 2 committed with the client's onion, and its reply has now expired; the client has: %s", transport, got)
			}
			// A sound client may lose some rounds before it moves.
			if lost := log.lost(first, last); len(lost) > 0 {
				t.Errorf("%s: of the %d rounds from %d to %d, which all committed, it lost %v", transport, last-first+1, first, last, lost)
			}
		}
		cancel()
		w.running.Wait()
		time.Sleep(3 * period)
	})
}

// One replica of position 1 has a slow clock, a second is down, and a gateway restarts. All of that
// is in the fault model, and every round commits. The clients that use the restarted gateway must
// take part in those rounds, there or at one of the three other gateways.
func TestOneSlowReplicaClockCostsNoClientItsRounds(t *testing.T) {
	effort.SkipUnlessFull(t)
	const healthy, restarted, first, last = 0, 3, 12, 18
	for _, skew := range []time.Duration{-25 * time.Second, -time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				w := newWorld(ctx, schedule{seed: 1, machines: [3]int{4, 3, 3}, shards: [3]int{2, 2, 2}})
				node := func(role netconf.Role, index int) *node {
					return w.nodes[netconf.ID{Position: 1, Role: role, Index: index}]
				}
				w.sleepUntil(period / 4)
				w.change(func() { node(netconf.Replica, 0).skew = skew })
				w.sleepUntil(period / 3)
				w.change(func() {
					w.stop(node(netconf.Replica, 1))
					w.stop(node(netconf.Gateway, restarted))
					w.start(node(netconf.Gateway, restarted))
				})

				w.sleepUntil(period / 2)
				clients := map[string]*gatewayRoundLog{
					"a client of another gateway": gatewayRunClient(ctx, w, healthy, false),
					"over TLS":                    gatewayRunClient(ctx, w, restarted, false),
					"by datagram":                 gatewayRunClient(ctx, w, restarted, true),
				}
				w.sleepUntil(last*period + period/2)

				for name, log := range clients {
					if lost := log.lost(first, last); len(lost) > 0 {
						t.Errorf("%s: of the %d rounds from %d to %d it lost %v", name, last-first+1, first, last, lost)
					}
				}
				cancel()
				w.running.Wait()
				time.Sleep(3 * period)
			})
		})
	}
}
