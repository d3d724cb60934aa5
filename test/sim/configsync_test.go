package sim

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// Promise: a node that is cut off from configuration sync cannot know who is revoked,
// so it holds no round secret. The other nodes run its rounds, and it rejoins when it
// can sync again.
func TestANodeWithoutConfigurationSyncStaysOutOfRounds(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 3, 3}})
		thief := netconf.ID{Position: 2, Role: netconf.Worker, Index: 2}
		routes := map[netconf.ID]string{{Position: 2, Role: netconf.Replica}: "/secret/%d", {Position: 2, Role: netconf.Worker}: "/cell/%d/0/0"}
		time.Sleep(time.Second)
		for _, step := range []struct {
			round       uint64
			syncBlocked bool
		}{{4, true}, {8, false}} {
			w.change(func() {
				for id := range routes {
					w.nodes[id].syncBlocked = step.syncBlocked
				}
			})
			w.sleepUntil(time.Duration(step.round)*period + period/2)
			for id, route := range routes {
				var h http.Handler
				w.do(func() { h = w.nodes[id].process.handler })
				call, stop := context.WithTimeout(ctx, time.Second)
				if got := rpctest.Call(call, h, thief, fmt.Sprintf(route, step.round), nil); (len(got) == 0) != step.syncBlocked {
					t.Errorf("round %d: %v gave %d bytes", step.round, id, len(got))
				}
				stop()
			}
			w.do(func() {
				if !first(w.committed(step.round)) || len(w.violations) > 0 {
					t.Errorf("round %d did not commit, or: %v", step.round, w.violations)
				}
			})
		}
		cancel()
		w.running.Wait()
		time.Sleep(3 * period)
	})
}
