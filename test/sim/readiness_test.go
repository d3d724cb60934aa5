package sim

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/health"
)

// An operator restarts the next node once this one is ready. So a worker must not be ready while
// others do its work, and must be ready again when the fault is over.
func TestAWorkerThatCannotWorkIsNotReady(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	id := netconf.ID{Position: 1, Role: netconf.Worker}
	for want, unreachable := range map[string]int{"takes writes": 0, "its own position": 1, "another position": 2} {
		serversCase(t, want, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 3, 3}})
			defer w.finish(t, cancel)
			n := w.nodes[id]
			recorder := health.NewRecorder(n.net, id)
			w.change(func() {
				w.stop(n)
				n.recorder = recorder
				w.start(n)
			})
			w.sleepUntil(period + period/2)
			if got := recorder.Report().Waiting; got != "" {
				t.Errorf("with no fault, it waits for %s", got)
			}

			firewall := &cut{blocks: func(from, to netconf.ID) bool {
				return from == id && to != id && to.Role == netconf.Worker && to.Position == unreachable
			}}
			w.change(func() {
				w.cuts[firewall] = true
				if unreachable == 0 {
					n.full++
				}
			})
			time.Sleep(period)
			if got := recorder.Report().Waiting; !strings.Contains(got, want) {
				t.Errorf("during the fault, it waits for %q", got)
			}

			w.change(func() {
				delete(w.cuts, firewall)
				n.full = 0
			})
			time.Sleep(period)
			if got := recorder.Report().Waiting; got != "" {
				t.Errorf("after the fault, it waits for %s", got)
			}
		})
	}
}
