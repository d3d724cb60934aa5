package sim

import (
	"context"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// One gateway of three dies, and its worker lives. The other two must then name its shard for a third of their clients.
// The chance that none of 60 clients is told that shard is 3e-11.
func TestADeadGatewaysShardIsStillNamed(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		namedByGateway0 := func(round uint64) (shards []uint16) {
			for range 60 {
				asking, stop := context.WithCancel(ctx)
				c := w.newSession(session.Config{Gateway: 0}, true)
				w.running.Go(func() { c.Run(asking) })
				shards = append(shards, c.Shard(nt.Must(c.Route(asking, round))))
				stop()
			}
			slices.Sort(shards)
			return slices.Compact(shards)
		}
		// A client that started before its gateway had a ticket key would begin at another one.
		w.sleepUntil(period / 2)
		for gateway := range 3 {
			gatewayRunClient(ctx, w, gateway, true)
		}

		w.sleepUntil(3 * period)
		if shards := namedByGateway0(4); !slices.Equal(shards, []uint16{0}) {
			t.Errorf("while all have clients, gateway 0 names the shards %v", shards)
		}
		w.change(func() { w.stop(w.nodes[gatewayID(2)[0]]) })
		w.sleepUntil(5 * period)
		if shards := namedByGateway0(6); !slices.Equal(shards, []uint16{0, 2}) {
			w.do(func() {
				t.Errorf("gateway 0 names the shards %v, after the record %s", shards, w.value(1, 6, string(record.Intake)))
			})
		}
		w.finish(t, cancel)
	})
}
